#include "shard/recover/snapshotter.hpp"

#include <algorithm>

#include "base/pace.hpp"
#include "order/code.hpp"
#include "order/snapshot.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// About what a follower can replay while it waits out an election. A new heir is cold for as long.
constexpr Duration quick_replay = 45ms;
constexpr std::size_t quick_replay_bytes = std::size_t{6} << 20U;

}  // namespace

Snapshotter::Snapshotter(const LeaderParts& parts, CommitGate& gate, Replayer& replayed,
                         const LongWork& long_work, Duration interval, Duration now)
    : parts_(parts),
      gate_(gate),
      state_(replayed.state()),
      tables_(replayed.tables()),
      large_(parts, tables_, replayed, long_work, now),
      small_round_bytes_(long_work.piece_bytes()),
      interval_(interval),
      started_at_(now) {}

bool Snapshotter::short_of_room() const {
  return parts_.log.stored_bytes() >= parts_.spec.retention.quota_bytes || parts_.log.disk_full();
}

Duration Snapshotter::next_round_at() const {
  // Only a new round can let go of what has been acknowledged since the last.
  if (short_of_room() && round_bytes_ <= small_round_bytes_) return started_at_ + interval_;
  const std::uint64_t logged_since = logged_ - logged_before_round_;
  if (logged_since < logged_per_saved_byte * round_bytes_ || rounds_are_current())
    return started_at_ + longest_snapshot_interval;
  const ShardSpec& spec = parts_.spec;
  const bool fails_over_quickly = spec.realtime && !spec.pinned && spec.copies.size() > 1;
  const bool is_long = logged_since >= quick_replay_bytes || worked_ >= quick_replay;
  return started_at_ + (fails_over_quickly && is_long ? 0ns : interval_);
}

// Messages can go on arriving after a stop, for as long as their sender is behind. A round for each would
// copy the growing backlog again and again, so the rounds thin out.
Duration Snapshotter::next_stop_round_at() const {
  if (rounds_are_current() && (!large_.owes_state() || large_.is_under_way())) return forever;
  if (!stopping_since_) return Duration::min();
  return started_at_ + std::min((started_at_ - *stopping_since_) / 4, interval_);
}

Duration Snapshotter::poll(const Quantum& quantum, bool stopping, Duration now) {
  const bool was_under_way = large_.is_under_way();
  const bool has_more = large_.poll(quantum, stopping, logged_, now);
  if (was_under_way && !large_.is_under_way()) {
    // Recovery starts from those snapshots only once a round has named them.
    covered_activity_.reset();
    activity_at_start_.reset();
  }
  const Duration due = poll_round(quantum, stopping, now);
  return has_more ? now : due;
}

Duration Snapshotter::poll_round(const Quantum& quantum, bool stopping, Duration now) {
  if (!stopping) stopping_since_.reset();
  if (stage_ == Stage::committing) return forever;
  if (stage_ == Stage::idle) {
    const Duration due = std::min(next_round_at(), stopping ? next_stop_round_at() : forever);
    if (now < due) return due;
    if (stopping && !stopping_since_) stopping_since_ = now;
    begin(now);
  }
  const auto all = static_cast<std::uint32_t>(state_.members.size());

  const auto due_at = [&](std::uint32_t federate) {
    return stopping ? started_at_ : started_at_ + spread_ * federate / all;
  };
  history::Writer& batch = gate_.batch();
  // Snapshots go with the batches that other work causes, unless there is none for a while.
  if (batch.empty() && !stopping && now < due_at(written_) + longest_deferral)
    return due_at(written_) + longest_deferral;

  const std::size_t start = batch.size();
  while (written_ < all && due_at(written_) <= now) {
    write(written_++, now);
    if (quantum.is_over()) break;
  }
  round_bytes_ += batch.size() - start;
  if (written_ < all) return due_at(written_) <= now ? now : due_at(written_) + longest_deferral;
  large_.consider(round_.done.stragglers, stopping, logged_, now);
  finish();
  return forever;
}

void Snapshotter::begin(Duration now) {
  stage_ = Stage::writing;
  spread_ = std::min(interval_, now - started_at_) / 2;
  started_at_ = now;
  activity_at_start_ = parts_.engine.activity();
  written_ = 0;
  round_bytes_ = 0;
  logged_before_round_ = logged_;
  worked_ = {};
  round_ = {.done = {.checkpoint = gate_.open_index()}};
  order::save_tables(state_, round_.checkpoint);
  tables_.save(round_.checkpoint);
  parts_.note(round_.checkpoint);
}

bool Snapshotter::take(std::uint32_t federate) {
  try {
    snapshot_ = order::take_loggable_snapshot(state_, federate, std::move(snapshot_));
    tables_.state_bytes[federate] = snapshot_.state.size();
    return true;
  } catch (const order::SaveFailed& failure) {
    parts_.quarantine(federate, state_.members[federate].floor,
                      std::string{order::save_failure} + failure.what());
    return false;
  }
}

void Snapshotter::write(std::uint32_t federate, Duration now) {
  Index& last_snapshot = tables_.last_snapshots[federate];
  const bool is_wanted =
      state_.members[federate].health == order::Health::sound && !large_.leaves_out(federate, logged_);
  // The save may show that its state has grown large.
  if (!is_wanted || !take(federate) || large_.leaves_out(federate, logged_))
    return round_.done.stragglers.push_back({federate, last_snapshot});
  parts_.note(snapshot_);
  last_snapshot = gate_.open_index();
  large_.saved_in_round(federate, logged_, now);
}

void Snapshotter::finish() {
  stage_ = Stage::committing;
  snapshot_ = {};
  round_.index = gate_.open_index();
  parts_.note(round_.done);
  parts_.after_commit([this] {
    gate_.set_round(round_);
    // Copies learn of the round from the header of a later batch, so make sure that there is one.
    parts_.after_fresh_commit([this] {
      covered_activity_ = activity_at_start_;
      std::erase_if(tables_.moved_at,
                    [this](const auto& moved) { return moved.second < tables_.last_snapshots[moved.first]; });
      stage_ = Stage::idle;
    });
  });
}

}  // namespace tw::shard
