#include "simulation/stop_check.hpp"

#include "base/overloaded.hpp"

namespace tw::simulation {
namespace {

struct LoggedGap {
  history::Gap gap;
  bool was_made = false;  // This log had said that the stop took place.
};

std::vector<LoggedGap> gaps_in(const History& history) {
  std::vector<LoggedGap> gaps;
  bool was_made = false;
  for (const Written& written : history.entries) {
    const Overloaded visit{
        [&](const history::Stops& stops) { was_made = stops.has_taken_place(); },
        [&](const history::Gap& gap) {
          if (gap.resumed > std::max(gap.stopped, gaps.empty() ? Time::min() : gaps.back().gap.resumed))
            gaps.push_back({gap, was_made});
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

/// Until its log has the gap, a step at one of a timer's tags is a tick. From there on the verifier judges.
void check_no_tick_in(const history::Gap& gap, World& world, const ShardSpec& shard, const History& history) {
  bool done = false;
  const Overloaded visit{[&](const history::Gap& logged) {
                           done |= logged.stopped == gap.stopped && logged.resumed == gap.resumed;
                         },
                         [&](const history::Step& step) {
                           if (done || step.tag.time <= gap.stopped || step.tag.time >= gap.resumed) return;
                           const FederateSpec& federate = shard.federates[step.federate];
                           done = std::ranges::any_of(federate.timers, [&](const TimerSpec& timer) {
                             return !timer.skips && is_tick_of(timer, step.tag);
                           });
                           if (done) {
                             world.outcome.fail("ticks", "{} ticked at {}, which other timers leave out",
                                                federate.name, to_text(step.tag));
                           }
                         }};
  for (const Written& written : history.entries) history::scan_batch(*written.entry.payload, visit);
}

}  // namespace

bool is_tick_of(const TimerSpec& timer, Tag tag) {
  if (tag.microstep != 0 || tag.time < timer.offset) return false;
  return timer.period == Duration{} ? tag.time == timer.offset
                                    : (tag.time - timer.offset) % timer.period == Duration{};
}

void check_stops(World& world, const std::vector<History>& histories, bool stopped) {
  const std::vector<LoggedGap> decided = gaps_in(histories[world.cluster.decider()]);
  for (const LoggedGap& each : decided) {
    if (!each.was_made)
      world.outcome.fail("stops", "the gap from {} follows no stop that took place",
                         to_text(each.gap.stopped));
  }
  for (const ShardSpec& shard : world.shards()) {
    const std::vector<LoggedGap> own = gaps_in(histories[shard.id]);
    const std::size_t expected = stopped ? decided.size() : std::min(own.size(), decided.size());
    if (describe(own) != describe(std::span{decided}.first(expected))) {
      world.outcome.fail("stops", "shard {} has the gaps{}, and the decider{}", shard.id, describe(own),
                         describe(decided));
    }
    for (const LoggedGap& each : decided) check_no_tick_in(each.gap, world, shard, histories[shard.id]);
  }
}

}  // namespace tw::simulation
