#include "shard/stop_keeper.hpp"

#include <bit>

#include "shard/worker.hpp"

namespace tw::shard {
namespace {

/// Three seconds: enough for a coordinator to find a new leader.
constexpr int patience = 12;
constexpr Duration overdue_after = std::chrono::milliseconds{500};

}  // namespace

StopKeeper::StopKeeper(const LeaderParts& parts, const ReplicaOptions& options, Time started,
                       bool is_first_leader)
    : parts_(parts), planned_(options.stop_at), planned_for_(planned_.value_or(Tag::never()).time) {
  end_earlier_stop(options, started, is_first_leader);
}

void StopKeeper::end_earlier_stop(const ReplicaOptions& options, Time started, bool is_first_leader) {
  const order::State& state = parts_.state;
  order::Engine& engine = parts_.engine;
  const bool missed_one = options.stopped_at && options.resume_at && !state.stop &&
                          engine.furthest().time < *options.resume_at &&
                          (state.gaps.empty() || state.gaps.back().resumed < *options.resume_at);
  if (missed_one) engine.stop_at(std::max(Tag{*options.stopped_at}, engine.furthest()));
  // If its coordinator is still there, it will make a stop again. One that another leader has kept or made
  // since the start may only seem older, by a clock that was wrong.
  const bool is_earlier =
      is_first_leader && state.stop && std::min(state.stop_made, state.stop->time) < started;
  if (missed_one || (is_earlier && state.stop != planned_))
    engine.resume(options.resume_at.value_or(engine.now()));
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
    tag = std::max({tag, parts_.engine.furthest(), made && made->time <= parts_.engine.now() ? *made : tag});
  }
  parts_.engine.stop_at(tag);
}

bool StopKeeper::review() {
  const order::State& state = parts_.state;
  unattended_ = state.stop ? unattended_ + 1 : 0;
  if (unattended_ <= patience) return false;
  const bool is_planned = planned_ && planned_for_ == forever;
  if (!is_planned && !state.stop_requested) {
    parts_.observer.warn(parts_.spec, "whoever began the stop has gone, so the shard goes on");
    parts_.engine.resume(parts_.engine.now());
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

bool StopKeeper::is_overdue() const {
  return parts_.state.stop && parts_.engine.now() > later_by(parts_.state.stop->time, overdue_after);
}

}  // namespace tw::shard
