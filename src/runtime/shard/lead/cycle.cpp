#include "shard/lead/cycle.hpp"

#include <set>

#include "order/engine.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// Ticks are held back for no more than this share of the least slack.
constexpr int cycles_in_slack = 4;
/// In the longest cycle.
constexpr double many_ticks = 3;
/// Other tags may come from clients that send no more until they are answered, so each but the first earns
/// only this. So does each entry that is on its way, which the next cannot pass.
constexpr Duration length_per_tag = 125us;
/// Work with no slack may still wait this long after the last entry. A hop allows for it.
constexpr Duration short_cycle = 1ms;
/// A tick's parcels come one by one, and each would make an entry.
constexpr Duration gathering_per_link = 250us;
/// A shard earns one entry off the grid in each slot, and can save up this many.
constexpr int most_saved_haste = 32;

/// Each of its rounds would wait for a cycle.
bool shares_a_loop(const ShardSpec& spec) {
  return std::ranges::any_of(spec.loops, [](const LoopSpec& loop) { return !loop.other_shards.empty(); });
}

Duration least_slack_of(const order::State& state) {
  Duration slack = shares_a_loop(state.spec) ? Duration{} : forever;
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate)
    slack = std::min({slack, state.members[federate].latest_start, state.maxwait_of(federate).least});
  return slack;
}

Duration before(Duration time, Duration reserve) { return time == forever ? forever : time - reserve; }

}  // namespace

Cycle::Ticks Cycle::ticks_of(const ShardSpec& spec) {
  double all = 0;
  double apart = 0;
  std::set<std::pair<Duration, Duration>> phases;
  const auto count = [](Duration period) {
    return period > Duration{} ? order::longest_cycle / std::chrono::duration<double>{period} : 0;
  };
  const Channel first_import = spec.own_channels();
  for (const FederateSpec& federate : spec.federates) {
    for (const InputSpec& input : federate.inputs)
      all += input.channel >= first_import ? count(input.rhythm.period) : 0;
    for (const TimerSpec& timer : federate.timers) {
      all += count(timer.period);
      if (timer.period > Duration{} && apart < many_ticks &&
          phases.emplace(timer.period, timer.offset % timer.period).second)
        apart += count(timer.period);
    }
  }
  if (apart >= many_ticks) return Ticks::many_apart;
  return all >= many_ticks && !shares_a_loop(spec) ? Ticks::many_together : Ticks::few;
}

Duration Cycle::length(Index uncommitted) const {
  if (ticks_ == Ticks::many_apart) return longest_;
  return (std::max(tags_ - 1, 0) + static_cast<Duration::rep>(uncommitted)) * length_per_tag;
}

Duration Cycle::next_at(Index uncommitted) const {
  const Duration earned = length(uncommitted);
  return began_ + (earned >= longest_ ? to_grid_ : earned);
}

void Cycle::begin(Duration now, Time local) {
  if (!std::exchange(knows_slack_, true)) {
    least_slack_ = least_slack_of(state_);
    longest_ = std::clamp(least_slack_ / cycles_in_slack, short_cycle, order::longest_cycle);
  }
  phase_ = Phase::running;
  began_ = now;
  to_grid_ = longest_ - std::max(local, Time{}) % longest_;
}

void Cycle::end(int tags, bool is_behind) {
  phase_ = Phase::ended;
  is_behind_ = is_behind;
  tags_ = tags;
}

Duration Cycle::ends_at(Index uncommitted) const {
  return phase_ == Phase::ended ? began_ : is_running() ? began_ + longest_ : next_at(uncommitted);
}

Duration Cycle::on_grid_at(const Demand& demand) const {
  const Duration ends = ends_at(demand.uncommitted);
  return demand.client_waits || ticks_ == Ticks::few ? ends : std::max(ends, next_slot_);
}

Duration Cycle::wanted_at(const Demand& demand) const {
  const auto [of_all, of_exports] = demand.starts;
  const Duration slack_ends = before(std::min(of_all, of_exports), short_cycle);
  const Duration due = std::max(std::min(ends_at(demand.uncommitted), slack_ends),
                                sealed_at_ + std::min(length(demand.uncommitted), short_cycle));
  // A client that awaits its answer may send nothing meanwhile. Commits that are slower than planned leave
  // no slack to spare for work that has more of them ahead.
  const bool is_pressing = demand.client_waits || (demand.is_slow && of_exports != forever);
  return is_pressing ? due : std::max(due, may_wait_until(of_all));
}

Duration Cycle::seal_at(const Demand& demand) const {
  return std::max(wanted_at(demand), std::min(on_grid_at(demand), is_behind_ ? forever : haste_from_));
}

void Cycle::charge(const Demand& demand, Duration now) {
  if (now < on_grid_at(demand)) {
    haste_from_ = std::max(haste_from_, now - most_saved_haste * longest_) + longest_;
  } else if (!is_running()) {
    next_slot_ = began_ + to_grid_;
  }
}

Duration Cycle::may_wait_until(Duration latest_start) const {
  if (ticks_ != Ticks::many_together || least_slack_ == forever) return Duration::min();
  const Duration gathering = std::min(std::ssize(state_.spec.inbound) * gathering_per_link, longest_ * 2 / 3);
  const Duration soonest = sealed_at_ + std::max(short_cycle, gathering);
  if (latest_start == forever) return soonest;
  // A takeover is timed to use up the shard's least slack. It may take longer, so half of the rest is left
  // too.
  const Duration half_way = sealed_at_ / 2 + (latest_start - least_slack_) / 2;
  return std::min(std::clamp(half_way, soonest, sealed_at_ + order::longest_cycle),
                  latest_start - state_.spec.hop);
}

void Cycle::sealed(Duration now) {
  sealed_at_ = now;
  if (phase_ == Phase::ended) phase_ = Phase::sealed;
}

}  // namespace tw::shard
