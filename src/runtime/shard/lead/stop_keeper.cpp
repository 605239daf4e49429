#include "shard/lead/stop_keeper.hpp"

#include <bit>

namespace tw::shard {
namespace {

/// Three seconds: enough for a coordinator to find a new leader.
constexpr int patience = 12;
constexpr Duration overdue_after = std::chrono::milliseconds{500};

}  // namespace

StopKeeper::StopKeeper(const LeaderParts& parts, order::Engine& engine, const ReplicaOptions& options,
                       Time started, bool log_predates_start)
    : parts_(parts),
      engine_(engine),
      planned_(options.stop_at),
      planned_for_(planned_.value_or(Tag::never()).time) {
  end_earlier_stop(options, started, log_predates_start);
}

void StopKeeper::end_earlier_stop(const ReplicaOptions& options, Time started, bool log_predates_start) {
  const order::State& state = parts_.state;
  const bool missed_one = options.stopped_at && options.resume_at && !state.stop &&
                          engine_.furthest().time < *options.resume_at &&
                          (state.gaps.empty() || state.gaps.back().resumed < *options.resume_at);
  if (missed_one) engine_.stop_at(std::max(Tag{*options.stopped_at}, engine_.furthest()));
  // If its coordinator is still there, it will make a stop again. A leader's first entry keeps a stop or ends
  // it, and that stands if it came since the start: the stop may only seem older, by a clock that was wrong.
  const bool is_earlier =
      log_predates_start && state.stop && std::min(state.stop_made, state.stop->time) < started;
  if (missed_one || (is_earlier && state.stop != planned_)) resume(options.resume_at.value_or(engine_.now()));
}

// After a clock was far ahead, an earlier gap may end later than this one would. Timers take no notice of
// such a gap, so the log must not have one.
void StopKeeper::resume(Time time) {
  const order::State& state = parts_.state;
  const bool is_ignored = !state.gaps.empty() && time <= state.gaps.back().resumed;
  engine_.resume(is_ignored ? state.stop->time : time);
}

void StopKeeper::make_planned_stop() {
  if (!parts_.state.stop) propose({*planned_, true});
  planned_for_ = forever;
}

void StopKeeper::propose(const protocol::StopAt& stop) {
  attend();
  Tag tag = stop.tag;
  if (stop.or_later) {
    const std::optional<Tag>& made = parts_.state.stop;
    // A stop that is due may be another coordinator's answer to a shard that is further on.
    tag = std::max({tag, engine_.furthest(), made && made->time <= engine_.now() ? *made : tag});
  }
  engine_.stop_at(tag);
}

bool StopKeeper::review() {
  const order::State& state = parts_.state;
  unattended_ = state.stop ? unattended_ + 1 : 0;
  if (unattended_ <= patience) return false;
  const bool is_planned = planned_ && planned_for_ == forever;
  if (!is_planned && !state.stop_requested) {
    parts_.observer.warn(parts_.spec, "whoever began the stop has gone, so the shard goes on");
    resume(engine_.now());
    return true;
  }
  // Every shard has the planned stop, and one coordinator is enough. So they take turns, in growing groups.
  const int turn = is_planned ? static_cast<int>(std::bit_width(parts_.spec.id)) : 0;
  if (unattended_ > patience * (1 + turn)) {
    attend();
    parts_.observer.stop_unattended(parts_.spec, *state.stop);
  }
  return false;
}

void StopKeeper::sealed() {
  // An idle shard would otherwise look drained before the stop itself is committed.
  const bool stop_moved = std::exchange(sealed_stop_, parts_.state.stop) != parts_.state.stop;
  if (std::exchange(sealed_activity_, engine_.activity()) != engine_.activity() || stop_moved)
    last_active_ = parts_.gate.sealed();
}

std::optional<Index> StopKeeper::stopped_after() const {
  const bool is_sealed = sealed_activity_ == engine_.activity() && sealed_stop_ == parts_.state.stop;
  return is_sealed && engine_.reached_stop() ? std::optional{last_active_} : std::nullopt;
}

bool StopKeeper::is_overdue() const {
  return parts_.state.stop && engine_.now() > later_by(parts_.state.stop->time, overdue_after);
}

}  // namespace tw::shard
