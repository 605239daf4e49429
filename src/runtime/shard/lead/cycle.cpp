#include "shard/lead/cycle.hpp"

#include "order/engine.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// Work waits for no more than this share of its slack.
constexpr int slack_share = 4;
/// Ticks come whatever the shard does, so a wait is sure to gather them. This many earn the longest cycle.
constexpr int many_ticks = 3;
/// Other tags may come from clients that send no more until they are answered. Each but the first earns this.
constexpr Duration length_per_tag = 125us;
/// An entry cannot pass those that are on their way, so it may as well gather more.
constexpr Duration spacing_per_uncommitted = 250us;
/// A shard with no slack still gathers for this long. A hop allows for it.
constexpr Duration short_cycle = 1ms;
/// After this many entries in a row, haste gets one for each short cycle. Otherwise the timeouts of a silent
/// sender would fill the thread with entries.
constexpr int hurried_in_a_row = 5;

Duration longest_cycle_of(const order::State& state) {
  // Each round of a loop between shards would wait for a cycle.
  const auto is_shared = [](const LoopSpec& loop) { return !loop.other_shards.empty(); };
  Duration slack = std::ranges::any_of(state.spec.loops, is_shared) ? Duration{} : forever;
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate)
    slack = std::min({slack, state.members[federate].latest_start, state.maxwait_of(federate).least});
  return std::clamp(slack / slack_share, short_cycle, order::longest_cycle);
}

Duration spacing_behind(Index uncommitted) {
  return std::min(static_cast<Duration::rep>(uncommitted) * spacing_per_uncommitted, short_cycle);
}

}  // namespace

Duration Cycle::next_at(Index uncommitted) const {
  return began_ + std::max(length_, std::min(spacing_behind(uncommitted), to_grid_));
}

void Cycle::begin(Duration now, Time local) {
  if (!std::exchange(knows_slack_, true)) longest_ = longest_cycle_of(state_);
  phase_ = Phase::running;
  if (now >= began_ + to_grid_) ticks_ = {};
  began_ = now;
  to_grid_ = longest_ - std::max(local, Time{}) % longest_;
}

void Cycle::end(const order::Variety& variety) {
  phase_ = Phase::ended;
  ticks_.add(variety.ticks);
  const Duration earned = std::max(variety.tags.count() - 1, 0) * length_per_tag;
  length_ = ticks_.count() >= many_ticks || earned >= longest_ ? to_grid_ : earned;
}

Duration Cycle::seal_at(Duration now, Duration slack, Index uncommitted) const {
  const Duration cycle_ends = phase_ == Phase::ended ? began_
                              : is_running()         ? began_ + longest_
                                                     : next_at(uncommitted);
  const Duration usual = std::max(cycle_ends, sealed_at_ + spacing_behind(uncommitted));
  // How long a running cycle still takes is not known, so there the wait so far counts.
  const Duration wait = is_running() ? now - began_ : std::max(usual, now) - now;
  if (wait <= slack / slack_share) return usual;
  return std::min(usual,
                  std::max(may_hurry_at_, sealed_at_ + spacing_behind(std::min<Index>(uncommitted, 1))));
}

void Cycle::sealed(Duration now) {
  sealed_at_ = now;
  may_hurry_at_ = std::clamp(may_hurry_at_, now - (hurried_in_a_row - 1) * short_cycle, now) + short_cycle;
  if (phase_ == Phase::ended) phase_ = Phase::sealed;
}

}  // namespace tw::shard
