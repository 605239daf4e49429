#include "shard/serve/signing.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/text.hpp"

namespace tw::shard {
namespace {

constexpr std::size_t signed_off_told = 32;

}  // namespace

std::optional<std::string> fault_in_signing(const order::State& state, const protocol::ItemView& item) {
  const std::string& port = state.spec.federates[item.federate].name;
  const bool ends = !item.payload && item.progress == Tag::never();
  if (state.members[item.federate].ended && !ends) return fmt::format("the stream of {} has ended", port);
  if (item.sign) {
    if (item.payload || item.tag || item.progress)
      return "a sign-on or a sign-off has no value, tag or progress";
    if (item.sign == tw::Sign::on || item.sign == tw::Sign::parked || item.sign == tw::Sign::left)
      return std::nullopt;
    return "a client signs off as parked, or as having left";
  }
  if (ends) return std::nullopt;
  const history::Tenure& tenure = state.tenures.at(item.federate);
  if (tenure.sign != tw::Sign::forced)
    return fmt::format("{} signed off at {}, and must sign on first", port, to_text(tenure.last));
  return fmt::format(
      "{} was forced off at {} by {}, and its readers have gone on without it. Sign on again, and send what "
      "was not saved as a correction",
      port, to_text(tenure.last), tenure.forced_by);
}

void list_signed_off(const order::State& state, protocol::ShardStatus& status) {
  std::vector<const history::Tenure*> all;
  for (const auto& [federate, tenure] : state.tenures) {
    if (!tenure.is_on() && !state.members[federate].ended) all.push_back(&tenure);
  }
  status.ports_signed_off = all.size();
  const std::span told = std::span{all}.first(std::min(all.size(), signed_off_told));
  std::ranges::partial_sort(
      all, all.begin() + std::ssize(told), std::less{}, [](const history::Tenure* tenure) {
        return std::tuple{tenure->sign != tw::Sign::forced, -tenure->last.time, tenure->federate};
      });
  for (const history::Tenure* tenure : told)
    status.signed_off.push_back({state.spec.federates[tenure->federate].name, *tenure});
}

}  // namespace tw::shard
