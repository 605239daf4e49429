#include "report/long_holds.hpp"

#include <fmt/core.h>

#include "audit/listing.hpp"
#include "base/units.hpp"

namespace tw::report {
namespace {

using Json = nlohmann::ordered_json;

/// A shorter lull, as at a change of leader, does not start another stretch.
constexpr Duration lull = std::chrono::seconds{2};

}  // namespace

void LongHolds::add(const history::Holding& holding, Time now) {
  unended.clear();
  for (const history::Hold& hold : holding.holds) unended[hold.overrun.federate] = hold.overrun;
  if (holding.holds.empty()) {
    if (!stretches.empty()) stretches.back().going_on = false;
    return;
  }
  const auto held = [](const history::Hold& hold) { return hold.overrun.held; };
  const history::Hold longest = std::ranges::max(holding.holds, {}, held);
  const Span time{now - held(longest), now};
  if (stretches.empty() || stretches.back().longest.overrun.cause != longest.overrun.cause ||
      (!stretches.back().going_on && stretches.back().time.last + lull < now)) {
    if (!stretches.empty()) stretches.back().going_on = false;
    stretches.push_back({time, longest});
  }
  LongHold& stretch = stretches.back();
  stretch.time.include(time);
  stretch.longest = std::ranges::max(stretch.longest, longest, {}, held);
  stretch.federates = std::max<std::uint64_t>(stretch.federates, holding.holds.size());
  stretch.going_on = true;
}

Json to_json(const audit::Graph& graph, const ShardSpec& shard, const LongHold& stretch) {
  const auto& [overrun, input] = stretch.longest;
  const FederateSpec& federate = shard.federates.at(overrun.federate);
  return {{"shard", shard.id},
          {"cause", audit::to_text(overrun.cause)},
          {"from_s", in_seconds(stretch.time.first)},
          {"until_s", in_seconds(stretch.time.last)},
          {"going_on", stretch.going_on},
          {"federates", stretch.federates},
          {"federate", federate.name},
          {"held_s", in_seconds(overrun.held)},
          {"sender",
           input == none ? Json() : Json(graph.federate(graph.sources(federate.id).at(input).sender).name)}};
}

std::string describe_long_hold(const Json& stretch) {
  const auto text = [&](const char* key) { return stretch.at(key).get<std::string>(); };
  const auto number = [&](const char* key) { return stretch.at(key).get<double>(); };
  return fmt::format(
      "{:.2f} s to {:.2f} s{}, shard {}: {} held a tag {:.2f} s past its maxwait{}: {}{}", number("from_s"),
      number("until_s"), stretch.at("going_on") ? " and still going on" : "", number("shard"),
      text("federate"), number("held_s"),
      stretch.at("sender").is_null() ? "" : ", waiting for " + text("sender"), text("cause"),
      number("federates") > 1 ? fmt::format(" ({} federates in all)", number("federates")) : "");
}

}  // namespace tw::report
