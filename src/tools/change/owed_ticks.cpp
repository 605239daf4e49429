#include "change/owed_ticks.hpp"

#include <algorithm>

namespace tw::change {
namespace {

using Gaps = std::vector<history::Gap>;

Time first_owed(const Crossing& crossing, FederateId is) {
  const std::vector<Time>& ticks = crossing.heir(is).next_ticks;
  return ticks.empty() ? forever : std::ranges::min(ticks);
}

Gaps old_gaps(const Crossing& crossing, ShardId shard) {
  Gaps gaps = crossing.still.shards[shard].tables.gaps;
  const Time stop = crossing.still.stop.time;
  std::erase_if(gaps, [&](const history::Gap& gap) { return gap.stopped >= stop; });
  for (history::Gap& gap : gaps) gap.resumed = std::min(gap.resumed, stop);
  return gaps;
}

/// Those that run with one list of gaps, and not with the other.
std::uint64_t count_differing(Time next, Duration period, Time stop, const Gaps& one, const Gaps& other) {
  Gaps both = one;
  both.insert(both.end(), other.begin(), other.end());
  return count_ticks(next, period, stop, one) + count_ticks(next, period, stop, other) -
         2 * count_ticks(next, period, stop, both);
}

}  // namespace

std::uint64_t count_ticks(Time next, Duration period, Time stop, Gaps gaps) {
  const auto through = [&](Time time) -> std::uint64_t {
    time = std::min(time, stop);
    if (time < next) return 0;
    return period == Duration{} ? 1 : (time - next) / period + 1;
  };
  std::uint64_t count = through(stop);
  std::ranges::sort(gaps, {}, &history::Gap::stopped);
  Time counted = Time::min();
  for (const history::Gap& gap : gaps) {
    if (period == Duration{} && gap.defers(next)) return count;
    const Time from = std::max(counted, gap.stopped);
    counted = std::max(from, gap.resumed - Duration{1});
    count -= through(counted) - through(from);
  }
  return count;
}

void carry_gaps(const Crossing& crossing) {
  const Time stop = crossing.still.stop.time;
  std::vector<std::pair<Time, FederateId>> debtors;
  for (FederateId is = 0; is < crossing.after.size(); ++is) {
    if (const Time tick = first_owed(crossing, is); tick <= stop) debtors.emplace_back(tick, is);
  }
  const auto old_shard = [&](FederateId is) {
    return crossing.before.shard(crossing.lineage.predecessor(is)).id;
  };
  const Gaps gaps = old_gaps(crossing, debtors.empty() ? 0 : old_shard(std::ranges::min(debtors).second));
  for (Inheritance& heir : crossing.heirs) {
    heir.tables.gaps = gaps;
    // A stop that has a number, and has not taken place, is called off at the start and leaves no gap.
    if (crossing.still.is_cut)
      heir.tables.stops = {.number = 1, .old_gaps = static_cast<std::uint32_t>(gaps.size())};
  }

  for (const auto& [first, is] : debtors) {
    const Gaps own = old_gaps(crossing, old_shard(is));
    const std::vector<TimerSpec>& timers = crossing.after.federate(is).timers;
    std::uint64_t differing = 0;
    for (std::size_t timer = 0; timer < timers.size(); ++timer)
      differing +=
          count_differing(crossing.heir(is).next_ticks[timer], timers[timer].period, stop, own, gaps);
    crossing.lose_messages(crossing.before.federate(crossing.lineage.predecessor(is)).name, differing,
                           "they are ticks that it would miss or gain, since it is still short of an earlier "
                           "pause on which the shards disagree. To keep them right, let it catch up first");
  }
}

}  // namespace tw::change
