#include "simulation/stop_check.hpp"

#include "base/overloaded.hpp"

namespace tw::simulation {
namespace {

struct LoggedGap {
  history::Gap gap;
  Time made_at = forever;  // In true time, when this log had said that the stop took place.
};

std::vector<LoggedGap> gaps_in(const History& history) {
  std::vector<LoggedGap> gaps;
  Time made_at = forever;
  for (const Written& written : history.entries) {
    const Overloaded visit{
        [&](const history::Stops& stops) { made_at = stops.has_taken_place() ? written.time : forever; },
        [&](const history::Gap& gap) {
          if (gap.resumed > std::max(gap.stopped, gaps.empty() ? Time::min() : gaps.back().gap.resumed))
            gaps.push_back({gap, made_at});
        }};
    history::scan_batch(*written.entry.payload, visit);
  }
  return gaps;
}

std::string describe(std::span<const LoggedGap> gaps) {
  std::string text;
  for (const LoggedGap& each : gaps)
    text += fmt::format(" {}..{}", to_text(each.gap.stopped), to_text(each.gap.resumed));
  return text.empty() ? " none" : text;
}

bool ran_after(const History& history, Time time, std::uint32_t federate, Tag tag) {
  bool found = false;
  for (const Written& written : history.entries) {
    if (written.time <= time) continue;
    history::scan_batch(*written.entry.payload, [&](const history::Step& step) {
      found |= step.federate == federate && step.tag == tag && !step.second_phase;
    });
  }
  return found;
}

/// Once every process has ended, no shard is left that was merely out of reach.
void check_strays(World& world, const ShardSpec& shard, const History& history, const history::Gap& gap,
                  Time all_ended) {
  const std::vector<FederateId> feeders = plan_stops(world.cluster.plan()).feeders;
  std::vector<std::pair<std::uint32_t, TimerSpec>> timers;
  for (std::uint32_t federate = 0; federate < shard.federates.size(); ++federate) {
    for (const TimerSpec& timer : shard.federates[federate].timers) timers.emplace_back(federate, timer);
  }
  for (const history::StrayTimer& stray : gap.strays) {
    world.count("stops: timers that strayed into a gap");
    const auto& [federate, timer] = timers.at(stray.timer);
    const Time last = timer.period == Duration{} ? timer.offset : stray.next - timer.period;
    if (last < gap.resumed && std::ranges::binary_search(feeders, shard.federates[federate].id) &&
        ran_after(history, all_ended, federate, {last})) {
      world.outcome.fail("stops", "{} feeds a complete federate, and ran {} in a gap after a start",
                         shard.federates[federate].name, to_text(last));
    }
  }
}

}  // namespace

void check_stops(World& world, const Faults& faults, const std::vector<History>& histories, bool stopped) {
  const std::vector<LoggedGap> decided = gaps_in(histories[world.cluster.decider()]);
  for (const LoggedGap& each : decided) {
    if (each.made_at == forever)
      world.outcome.fail("stops", "the gap from {} follows no stop that took place",
                         to_text(each.gap.stopped));
  }
  for (const ShardSpec& shard : world.shards()) {
    const std::vector<LoggedGap> own = gaps_in(histories[shard.id]);
    const std::size_t expected = stopped ? decided.size() : std::min(own.size(), decided.size());
    if (describe(own) != describe(std::span{decided}.first(expected))) {
      world.outcome.fail("stops", "shard {} has the gaps{}, and the decider{}", shard.id, describe(own),
                         describe(decided));
      continue;
    }
    for (std::size_t gap = 0; gap < own.size(); ++gap) {
      const auto ended = std::ranges::lower_bound(faults.exits(), decided[gap].made_at);
      check_strays(world, shard, histories[shard.id], own[gap].gap,
                   ended == faults.exits().end() ? forever : *ended);
    }
  }
}

}  // namespace tw::simulation
