#include "shard/recover/large_snapshots.hpp"

#include <algorithm>

#include "order/code.hpp"
#include "order/snapshot.hpp"

namespace tw::shard {
namespace {

/// A snapshot holds a backlog in memory. For a longer one, the old entries are kept instead.
constexpr std::size_t most_backlog = std::size_t{16} << 20U;
constexpr std::size_t most_pieces_in_a_commit = 16;
/// A stop waits for a snapshot that is under way, and for no more commits than this, whatever its size.
constexpr std::size_t commits_at_a_stop = 64;

}  // namespace

LargeSnapshots::LargeSnapshots(const LeaderParts& parts, Tables& tables, const Replayer& replayed,
                               const LongWork& long_work, Duration now)
    : parts_(parts), tables_(tables), replayed_(replayed), long_work_(long_work) {
  saved_.reserve(parts.state.members.size());
  for (std::uint32_t federate = 0; federate < parts.state.members.size(); ++federate)
    saved_.push_back({.progress = progress_of(federate), .at = now});
}

LargeSnapshots::Progress LargeSnapshots::progress_of(std::uint32_t federate) const {
  const order::Member& member = parts_.state.members[federate];
  return {member.floor, member.open};
}

std::size_t LargeSnapshots::backlog_of(std::uint32_t federate) const {
  return order::backlog_bytes(parts_.state.members[federate]);
}

bool LargeSnapshots::has_long_backlog(std::uint32_t federate) const {
  return backlog_of(federate) > long_work_.from_bytes;
}

bool LargeSnapshots::has_large_state(std::uint32_t federate) const {
  return tables_.state_bytes[federate] > long_work_.from_bytes;
}

// The backlog of a federate that only waits is in the log already. But one can work on and never empty its
// queues. Its log, and the replay at a failover, would then grow for ever.
bool LargeSnapshots::can_shorten_replay(std::uint32_t federate) const {
  return !has_long_backlog(federate) ||
         (progress_of(federate) != saved_[federate].progress && backlog_of(federate) <= most_backlog);
}

bool LargeSnapshots::is_left_to_rounds(std::uint32_t federate) const {
  return long_work_.side == nullptr || saved_[federate].in_rounds;
}

bool LargeSnapshots::leaves_out(std::uint32_t federate, std::uint64_t logged) const {
  if (work_ && std::ranges::binary_search(chosen_, federate)) return true;
  if (!has_long_backlog(federate)) return has_large_state(federate) && !is_left_to_rounds(federate);
  return !is_left_to_rounds(federate) || !can_shorten_replay(federate) ||
         logged - saved_[federate].logged < logged_per_saved_byte * backlog_of(federate);
}

void LargeSnapshots::saved_in_round(std::uint32_t federate, std::uint64_t logged, Duration now) {
  saved_[federate] = {progress_of(federate), logged, now, true, saved_[federate].in_rounds};
}

// A recovery reads the log from the oldest snapshot on, so they are all taken together.
void LargeSnapshots::consider(std::span<const history::Straggler> stragglers, bool stopping,
                              std::uint64_t logged, Duration now) {
  std::vector<std::uint32_t> wanted;
  std::uint64_t bytes = 0;
  std::uint64_t logged_since = 0;
  bool is_old = false;
  owes_state_ = false;
  for (const auto [federate, snapshot] : stragglers) {
    if (parts_.state.members[federate].health != order::Health::sound || is_left_to_rounds(federate) ||
        !can_shorten_replay(federate))
      continue;
    const Saved& saved = saved_[federate];
    wanted.push_back(federate);
    bytes += tables_.state_bytes[federate] + backlog_of(federate);
    logged_since = std::max(logged_since, logged - saved.logged);
    if (!has_large_state(federate)) continue;
    is_old = is_old || snapshot == 0 || now >= saved.at + longest_snapshot_interval;
    owes_state_ = owes_state_ || !saved.by_this_leader || progress_of(federate) != saved.progress;
  }
  const bool is_due = stopping ? owes_state_ : is_old || logged_since >= logged_per_saved_byte * bytes;
  if (work_ || wanted.empty() || !is_due) return;
  chosen_ = std::move(wanted);
  stage_ = Stage::catching_up;
  through_ = parts_.gate.open_index();
  gaps_ = parts_.state.gaps.size();
  work_.emplace(long_work_.side);
  work_->run(true, [make = replayed_.maker_for(chosen_)](Work& work) { work.second = make(); });
}

// A backlog has often been worked off before the side thread is through it. And no stop waits for one.
bool LargeSnapshots::is_needless(bool stopping) const {
  return std::ranges::none_of(chosen_, [&](std::uint32_t federate) {
    return parts_.state.members[federate].health == order::Health::sound &&
           (has_large_state(federate) || (!stopping && has_long_backlog(federate)));
  });
}

bool LargeSnapshots::poll(const Quantum& quantum, bool stopping, std::uint64_t logged, Duration now) {
  if (!work_ || work_->is_busy()) return false;
  if (stage_ == Stage::writing) return write(quantum, stopping, logged, now);
  // A thinned entry has lost its gap.
  if (stage_ == Stage::catching_up && (is_needless(stopping) || gaps_ != parts_.state.gaps.size())) {
    work_.reset();
  } else if (!work_->value().failure && work_->value().second->next() <= through_) {
    feed(quantum);
  } else if (stage_ == Stage::catching_up) {
    mark();
  } else {
    stage_ = Stage::writing;
    logged_with_pieces_ = logged;
    work_->run(true, [chosen = chosen_](Work& work) {
      for (const std::uint32_t federate : chosen) take(work, federate);
      work.second.reset();
    });
  }
  return false;
}

void LargeSnapshots::feed(const Quantum& quantum) {
  std::vector<storage::Entry> entries;
  const Index last = std::min(through_, parts_.log.last());
  for (Index index = work_->value().second->next(); index <= last; ++index) {
    std::optional<storage::Entry> entry = parts_.log.read(index);
    if (entry) entries.push_back(std::move(*entry));
    if (!entry || quantum.is_over()) break;
  }
  if (entries.empty()) return;
  work_->run(true, [entries = std::move(entries)](Work& work) {
    try {
      for (const storage::Entry& entry : entries) work.second->feed(entry);
    } catch (const std::exception& error) {
      work.failure = error.what();
    }
  });
}

// Only now, since a reader of the log holds all that lies between a mark and its last piece.
void LargeSnapshots::mark() {
  std::erase_if(chosen_, [this](std::uint32_t federate) {
    return parts_.state.members[federate].health != order::Health::sound;
  });
  for (const std::uint32_t federate : chosen_) {
    const order::Member& member = parts_.state.members[federate];
    parts_.note(history::SnapshotMark{federate, member.floor, member.maxwait, member.ended});
  }
  parts_.after_commit([] {});  // So that the batch is sealed, and the worker woken.
  stage_ = Stage::reaching_mark;
  through_ = parts_.gate.open_index();
}

void LargeSnapshots::take(Work& work, std::uint32_t federate) {
  order::State& state = work.second->state();
  const order::Member& member = state.members[federate];
  Taken& taken = work.taken.emplace_back(Taken{federate, {member.floor, member.open}});
  if (const auto broken = state.broken.find(federate); broken != state.broken.end()) {
    taken.difference = broken->second.reason;
  } else if (work.failure) {
    taken.difference = work.failure;
  } else if (member.health != order::Health::sound ||
             (member.type->kind == abi::Kind::federate && !member.instance)) {
    taken.difference = "it could not be started from its last snapshot";
  } else {
    try {
      const history::Snapshot snapshot = order::take_loggable_snapshot(state, federate);
      taken.state_bytes = snapshot.state.size();
      history::put_packed(taken.packed, snapshot);
    } catch (const order::SaveFailed& failure) {
      taken.save_failure = failure.what();
    }
  }
}

// Live batches queue behind the pieces, so a commit carries no more of them than of other records, and at
// least one. That also keeps the entries that a reader must hold to twice the snapshot.
bool LargeSnapshots::write(const Quantum& quantum, bool stopping, std::uint64_t logged, Duration now) {
  if (awaits_commit_) return false;
  std::deque<Taken>& left = work_->value().taken;
  const Taken& taken = left.front();
  const std::size_t piece = long_work_.piece_bytes();
  if (allowance_ == 0) {
    const std::size_t most =
        std::max(most_pieces_in_a_commit * piece, taken.packed.size() / commits_at_a_stop);
    const std::size_t others = logged - std::min(logged, logged_with_pieces_);
    allowance_ = stopping || !parts_.spec.realtime ? most : std::clamp(others, piece, most);
    logged_with_pieces_ = logged + allowance_;
  }
  while (written_ < taken.packed.size() && allowance_ > 0) {
    const std::size_t size = std::min({taken.packed.size() - written_, piece, allowance_});
    parts_.note(history::SnapshotPiece{taken.federate, copy_of(taken.packed.view().subspan(written_, size))});
    written_ += size;
    allowance_ -= size;
    if (quantum.is_over()) break;
  }
  if (allowance_ == 0) {
    awaits_commit_ = true;
    parts_.after_commit([this] { awaits_commit_ = false; });
  }
  if (written_ < taken.packed.size()) return !awaits_commit_;
  conclude(taken, logged, now);
  written_ = 0;
  if (left.size() == 1) {
    work_.reset();
    return false;
  }
  work_->run(true, [](Work& work) { work.taken.pop_front(); });  // To free that much takes long too.
  return false;
}

void LargeSnapshots::conclude(const Taken& taken, std::uint64_t logged, Duration now) {
  const std::uint32_t federate = taken.federate;
  const order::Member& member = parts_.state.members[federate];
  if (taken.packed.size() == 0) {
    parts_.note(history::SnapshotEnd{federate});
    if (member.health != order::Health::sound) return;
    if (taken.difference) return leave_to_rounds(federate, *taken.difference);
    return parts_.quarantine(federate, member.floor,
                             std::string{order::save_failure} + taken.save_failure.value());
  }
  parts_.note(history::SnapshotEnd{federate, through_, taken.state_bytes, format_version});
  tables_.last_snapshots[federate] = through_;
  tables_.state_bytes[federate] = taken.state_bytes;
  saved_[federate] = {taken.progress, logged, now, true};
}

void LargeSnapshots::leave_to_rounds(std::uint32_t federate, const std::string& reason) {
  saved_[federate].in_rounds = true;
  parts_.observer.warn(parts_.spec,
                       fmt::format("the shard will stand still whenever {} is saved, and a failover may "
                                   "quarantine it, since a second instance failed: {}",
                                   parts_.spec.federates[federate].name, reason));
}

}  // namespace tw::shard
