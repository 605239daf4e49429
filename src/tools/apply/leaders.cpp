#include "apply/leaders.hpp"

namespace tw::apply {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_tries = 20ms;

}  // namespace

Leaders::Replies Leaders::insist(Requests requests, Duration patience,
                                 const std::function<bool(const protocol::Reply&)>& accepts) {
  Leaders::Replies accepted;
  const Duration end = later_by(monotonic(), patience);
  for (Duration wait = first_patience; !requests.empty() && monotonic() < end;) {
    const Duration began = monotonic();
    for (auto& [shard, reply] : ask(requests, std::min(wait, end - began))) {
      if (!accepts(reply)) continue;
      requests.erase(shard);
      accepted.emplace(shard, std::move(reply));
    }
    if (monotonic() - began >= wait) wait *= 2;
    if (!requests.empty()) sleep(between_tries);
  }
  return accepted;
}

}  // namespace tw::apply
