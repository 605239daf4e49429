#include "shard/recover/snapshotter.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "history/room.hpp"
#include "order/snapshot.hpp"
#include "shard/recover/memory_wait.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// A federate with more waiting than this is left out of most rounds. Its old entries are kept instead.
constexpr std::uint64_t usual_backlog = 256 * std::uint64_t{1024};
/// Less, but at least this, where all of them together would take over an eighth of the quota in each round.
constexpr std::uint64_t least_usual_backlog = 4 * std::uint64_t{1024};
/// A backlog is copied in one go, and no tag runs meanwhile.
constexpr std::size_t most_backlog_with_deadlines = std::size_t{1} << 20U;
constexpr std::size_t most_backlog = std::size_t{16} << 20U;
/// So that snapshots stay a bounded share of the log.
constexpr std::uint64_t logged_per_saved_byte = 3;
constexpr std::size_t bytes_per_poll = 64 * std::size_t{1024};
/// About what a follower can replay while it waits out an election.
constexpr std::size_t quick_replay_bytes = std::size_t{6} << 20U;
/// A shard that is far behind has no deadline left to save, and needs the disk for its backlog.
constexpr std::size_t far_behind_replay_bytes = 8 * quick_replay_bytes;
/// However little happens, so that the log can be trimmed.
constexpr Duration longest_interval = 10s;
/// The most that a stop waits for its last round to begin.
constexpr Duration longest_hurried_interval = 1s;
/// Snapshots ride in the batches that other work causes, unless there is none for this long.
constexpr Duration patience = 20ms;

/// The last entry whose messages the sink had all been given.
Index delivered_through(const history::Checkpoint& checkpoint, std::uint32_t sink) {
  const history::SinkPlaces& places = checkpoint.sink_places;
  const auto behind = std::ranges::find(places.behind, sink, &history::SinkPlace::sink);
  return std::max(checkpoint.sinks_done,
                  behind == places.behind.end() ? places.through : behind->cursor.index - 1);
}

/// Unlike a federate, a sink gets a tardy message in the binding of its own tag.
Time next_delivery(const order::State& state, const order::Member& sink) {
  Time next = sink.latecomers.empty() ? sink.next_event().time : history::at_once;
  for (const order::Input& input : sink.inputs)
    next = std::min(next, input.overtaken ? history::at_once : state.channels[input.channel].frontier.time);
  return next;
}

}  // namespace

Snapshotter::Snapshotter(const LeaderParts& parts, order::State& state, Tables& tables, order::Engine& engine,
                         CommitGate& gate, const Round& last)
    : parts_(parts),
      state_(state),
      tables_(tables),
      states_(engine.states()),
      binder_(engine.binder()),
      gate_(gate),
      interval_(parts.copy.options.snapshot_interval),
      started_at_(parts.copy.monotonic()) {
  for (const order::Member& member : parts.state.members) saved_.push_back({member.floor});
  round_.checkpoint.modules = last.checkpoint.modules;
}

bool Snapshotter::has_room() const { return gate_.batch().size() < history::batch_bytes_for_work; }

bool Snapshotter::short_of_room() const { return full_ || parts_.log.disk_full(); }

// A federate can work on and never empty its queues. Its log, and the replay at a failover, would then grow
// for ever.
bool Snapshotter::is_worth_saving(std::uint32_t federate) const {
  const order::Member& member = state_.members[federate];
  const std::size_t backlog = order::backlog_bytes(member);
  const std::optional<history::SharedSettings>& applied = parts_.tables.settings.shared;
  const std::uint64_t quota = applied ? applied->quota_bytes : parts_.spec.retention.quota_bytes;
  const std::uint64_t share = quota / 8 / state_.members.size();
  if (backlog <= std::clamp(share, least_usual_backlog, usual_backlog)) return true;
  const Saved& last = saved_[federate];
  return member.floor > last.floor && logged_ - last.logged >= logged_per_saved_byte * backlog &&
         backlog <= (parts_.spec.realtime && !short_of_room() ? most_backlog_with_deadlines : most_backlog);
}

Index Snapshotter::first_untaken() const {
  Index first = tables_.sinks_done + 1;
  for (const history::Receipt& receipt : tables_.outbound) first = std::min(first, receipt.clear + 1);
  for (const history::Cursor& cursor : tables_.subscribers) first = std::min(first, cursor.index);
  return first;
}

// The last round may have been large only for backlogs that have drained since.
bool Snapshotter::next_round_is_small() const {
  std::size_t drained = 0;
  for (std::uint32_t federate = 0; federate < saved_.size(); ++federate) {
    if (const std::size_t had = saved_[federate].backlog)
      drained += had - std::min(had, order::backlog_bytes(state_.members[federate]));
  }
  return round_bytes_ <= bytes_per_poll + drained;
}

// While nothing moves the rounds thin out, since a backlog pins the header of each.
Duration Snapshotter::next_round_for_room_at() const {
  if (!covers_everything() || (lagging_at_ && first_untaken() > *lagging_at_)) return started_at_ + interval_;
  return started_at_ + std::max(interval_, std::min((started_at_ - busy_at_) / 4, longest_interval));
}

Duration Snapshotter::next_round_at() const {
  const std::uint64_t logged_since = logged_ - logged_before_round_;
  // Only a new round can let go of what has been run or acknowledged since the last.
  if (short_of_room() && logged_since >= std::max(quick_replay_bytes, logged_per_saved_byte * round_bytes_))
    return started_at_;
  if (short_of_room() && next_round_is_small()) return next_round_for_room_at();
  if (logged_since < logged_per_saved_byte * round_bytes_ || covers_everything())
    return started_at_ + (has_other_modules_ ? interval_ : longest_interval);
  const ShardSpec& spec = parts_.spec;
  const bool fails_over_quickly = spec.realtime && !spec.pinned && spec.copies.size() > 1;
  const std::size_t most_replay =
      parts_.engine.is_far_behind() ? far_behind_replay_bytes : quick_replay_bytes;
  return started_at_ + (fails_over_quickly && logged_since >= most_replay ? 0ns : interval_);
}

// Messages can go on arriving after a stop, for as long as their sender is behind. A round for each would
// copy the growing backlog again and again, so the rounds thin out.
Duration Snapshotter::next_hurried_round_at() const {
  if (covers_everything()) return forever;
  if (!hurried_since_) return Duration::min();
  return started_at_ + std::min((started_at_ - *hurried_since_) / 4, longest_hurried_interval);
}

Duration Snapshotter::poll(bool hurry, bool full, Duration now) {
  full_ = full;
  if (!hurry) hurried_since_.reset();
  if (stage_ == Stage::committing) return forever;
  if (!has_room()) return now;
  if (stage_ == Stage::idle) {
    const Duration due = std::min(next_round_at(), hurry ? next_hurried_round_at() : forever);
    if (now < due) return due;
    if (hurry && !hurried_since_) hurried_since_ = now;
    begin(now);
  }
  const auto all = static_cast<std::uint32_t>(state_.members.size());

  const auto due_at = [&](std::uint32_t federate) {
    return hurry ? started_at_ : started_at_ + spread_ * federate / all;
  };
  history::Writer& batch = gate_.batch();
  if (batch.empty() && !hurry && now < due_at(written_) + patience) return due_at(written_) + patience;

  const std::size_t start = batch.size();
  if (written_ < all && due_at(written_) <= now) {
    parts_.long_work.save([&] {
      while (written_ < all && has_room() && due_at(written_) <= now && batch.size() - start < bytes_per_poll)
        write(written_++);
    });
  }
  round_bytes_ += batch.size() - start;
  if (written_ < all) return hurry ? now : due_at(written_) + patience;
  finish();
  return forever;
}

void Snapshotter::begin(Duration now) {
  stage_ = Stage::writing;
  const Index untaken = first_untaken();
  if (!covers_everything() || (lagging_at_ && untaken > *lagging_at_)) busy_at_ = now;
  lagging_at_ = untaken < round_.done.checkpoint ? std::optional{untaken} : std::nullopt;
  spread_ = std::min(interval_, now - started_at_) / 2;
  started_at_ = now;
  activity_at_start_ = parts_.engine.activity();
  written_ = 0;
  has_other_modules_ = false;
  logged_before_round_ = logged_;
  round_ = {.done = {.checkpoint = gate_.open_index()}};
  order::save_tables(state_, round_.checkpoint);
  tables_.save(round_.checkpoint);
  // A large one would otherwise pass for new work, and call for the next round at once.
  const std::size_t start = gate_.batch().size();
  parts_.note(round_.checkpoint);
  round_bytes_ = gate_.batch().size() - start;
}

void Snapshotter::drop_delivered_spans(std::uint32_t sink) {
  const Past now{next_delivery(state_, state_.members[sink]), gate_.open_index()};
  Past& past = past_.try_emplace(sink, now).first->second;
  if (past.entry > delivered_through(round_.checkpoint, sink)) return;
  binder_.drop_spans(sink, std::exchange(past, now).before);
  if (state_.schedules[sink].spans.empty()) past_.erase(sink);
}

void Snapshotter::write(std::uint32_t federate) {
  const order::Member& member = state_.members[federate];
  Index& last_snapshot = tables_.last_snapshots[federate];
  states_.save(federate);
  if (member.may_switch) binder_.tidy(federate);
  if (member.type->kind == abi::Kind::sink && !state_.schedules[federate].spans.empty())
    drop_delivered_spans(federate);
  if (member.health == order::Health::sound && is_worth_saving(federate)) {
    try {
      snapshot_ = order::take_snapshot(state_, federate, std::move(snapshot_));
      parts_.note(snapshot_);
      last_snapshot = gate_.open_index();
      saved_[federate] = {member.floor, logged_, order::backlog_bytes(member)};
      return;
    } catch (const order::SaveFailed& failure) {
      // A save changes nothing, and the log keeps the steps until a later round has the memory.
      if (!lacked_memory(failure.what())) {
        parts_.quarantine(federate, member.floor, failure.failure());
      } else if (!std::exchange(saved_[federate].lacked_memory, true)) {
        parts_.observer.warn(parts_.spec,
                             fmt::format("this node lacks the memory to save {}, so the log keeps its steps",
                                         parts_.spec.federates[federate].name));
      }
    }
  }
  saved_[federate].backlog = 0;
  round_.done.stragglers.push_back({federate, last_snapshot});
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
      stage_ = Stage::idle;
    });
  });
}

}  // namespace tw::shard
