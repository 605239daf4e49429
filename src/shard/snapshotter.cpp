#include "shard/snapshotter.hpp"

#include <algorithm>

#include "order/snapshot.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// A federate with more waiting than this is not copied into the log again. Its old entries are kept instead.
constexpr std::size_t max_snapshot_backlog = 256 * std::size_t{1024};
constexpr std::size_t max_state_bytes = std::size_t{64} << 20U;
constexpr std::size_t bytes_per_poll = 64 * std::size_t{1024};
/// About what a follower can replay while it waits out an election.
constexpr std::size_t quick_replay_bytes = std::size_t{6} << 20U;
/// However little happens, so that the log can be trimmed.
constexpr Duration longest_interval = 10s;
/// The most that a stop waits for its last round to begin.
constexpr Duration longest_hurried_interval = 1s;
/// Snapshots ride in the batches that other work causes, unless there is none for this long.
constexpr Duration patience = 20ms;

}  // namespace

Duration Snapshotter::next_round_at() const {
  // Only a new round can let go of what has been acknowledged since the last.
  const bool short_of_room =
      parts_.log.stored_bytes() >= parts_.spec.retention.quota_bytes || parts_.log.disk_full();
  if (short_of_room && round_bytes_ <= bytes_per_poll) return started_at_ + interval_;
  // Large states are saved less often, so that snapshots stay a bounded share of the log.
  if (logged_since_ < 3 * round_bytes_ || covers_everything()) return started_at_ + longest_interval;
  const ShardSpec& spec = parts_.spec;
  const bool fails_over_quickly = spec.realtime && !spec.pinned && spec.copies.size() > 1;
  return started_at_ + (fails_over_quickly && logged_since_ >= quick_replay_bytes ? 0ns : interval_);
}

// Messages can go on arriving after a stop, for as long as their sender is behind. A round for each would
// copy the growing backlog again and again, so the rounds thin out.
Duration Snapshotter::next_hurried_round_at() const {
  if (covers_everything()) return forever;
  if (!hurried_since_) return Duration::min();
  return started_at_ + std::min((started_at_ - *hurried_since_) / 4, longest_hurried_interval);
}

Duration Snapshotter::poll(bool hurry, Duration now) {
  if (!hurry) hurried_since_.reset();
  if (stage_ == Stage::committing) return forever;
  if (stage_ == Stage::idle) {
    const Duration due = std::min(next_round_at(), hurry ? next_hurried_round_at() : forever);
    if (now < due) return due;
    if (hurry && !hurried_since_) hurried_since_ = now;
    begin(now);
  }
  const auto all = static_cast<std::uint32_t>(parts_.state.members.size());

  const auto due_at = [&](std::uint32_t federate) {
    return hurry ? started_at_ : started_at_ + spread_ * federate / all;
  };
  history::Writer& batch = parts_.gate.batch();
  if (batch.empty() && !hurry && now < due_at(written_) + patience) return due_at(written_) + patience;

  const std::size_t start = batch.size();
  while (written_ < all && due_at(written_) <= now && batch.size() - start < bytes_per_poll)
    write(written_++);
  round_bytes_ += batch.size() - start;
  if (written_ < all) return hurry ? now : due_at(written_) + patience;
  finish();
  return forever;
}

void Snapshotter::begin(Duration now) {
  stage_ = Stage::writing;
  spread_ = std::min(interval_, now - started_at_) / 2;
  started_at_ = now;
  activity_at_start_ = parts_.engine.activity();
  written_ = 0;
  round_bytes_ = logged_since_ = 0;
  round_ = {.done = {.checkpoint = parts_.gate.open_index()}};
  order::save_tables(parts_.state, round_.checkpoint);
  parts_.tables.save(round_.checkpoint);
  parts_.engine.note(round_.checkpoint);
}

void Snapshotter::write(std::uint32_t federate) {
  const order::Member& member = parts_.state.members[federate];
  Index& last_snapshot = parts_.tables.last_snapshots[federate];
  if (member.health == order::Health::sound && order::backlog_bytes(member) <= max_snapshot_backlog) {
    try {
      snapshot_ = order::take_snapshot(parts_.state, federate, std::move(snapshot_));
      if (snapshot_.state.size() > max_state_bytes)
        throw order::SaveFailed("it is larger than the limit of 64 MiB");
      parts_.engine.note(snapshot_);
      last_snapshot = parts_.gate.open_index();
      return;
    } catch (const order::SaveFailed& failure) {
      parts_.engine.quarantine(federate, member.floor,
                               std::string{"its state could not be saved: "} + failure.what());
    }
  }
  round_.done.stragglers.push_back({federate, last_snapshot});
}

void Snapshotter::finish() {
  stage_ = Stage::committing;
  snapshot_ = {};
  round_.index = parts_.gate.open_index();
  parts_.engine.note(round_.done);
  parts_.gate.after_commit([this] {
    parts_.gate.set_round(round_);
    // Copies learn of the round from the header of a later batch, so make sure that there is one.
    parts_.engine.note(history::SinksDone{parts_.tables.sinks_done});
    parts_.gate.after_commit([this] {
      covered_activity_ = activity_at_start_;
      stage_ = Stage::idle;
    });
  });
}

}  // namespace tw::shard
