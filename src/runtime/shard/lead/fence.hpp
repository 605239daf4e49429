#pragma once

// What a shard does when it is out of room: it runs no tag past its fence, and takes in only what the tags
// before the fence need.
//
// The fence is a little past the oldest tag that the shard, or a full receiver, has yet to run. So it is
// never before the federation's oldest tag, which needs nothing later, and no circular wait can form. It
// stands still only for a reader that is away or slow. Federates that have little of a backlog do not count.
//
// In a bulk shard, a later backlog and its senders may pass the fence. In a shard with deadlines it holds
// only those whose messages fill a disk, until the last room is gone.

#include <optional>

#include "shard/lead/backlogs.hpp"
#include "shard/lead/links.hpp"
#include "shard/lead/untaken.hpp"
#include "shard/retain/room.hpp"

namespace tw::shard {

class Fence {
 public:
  /// It stays `lead` ahead of the oldest tag.
  Fence(const LeaderParts& parts, order::Engine& engine, Links& links, const Room& room, Duration lead)
      : parts_(parts), engine_(engine), links_(links), room_(room), lead_(lead) {}

  void count_logged(std::size_t bytes) { logged_ += bytes; }
  void count_released(ByteView batch) {
    if (untaken_) untaken_->count(batch);
  }

  /// When `review` is next wanted. Ask after each slice of work.
  [[nodiscard]] Duration due_at(Duration now) const;
  /// Moves the fence, and tells senders. Returns whether there may be new work.
  bool review(Duration now);

  [[nodiscard]] bool is_full() const { return backlogs_.has_value(); }
  /// It takes in only what `admits` or `spares` allows.
  [[nodiscard]] bool limits_ingress() const { return room_.at_quota() || for_receivers_ != forever; }
  /// The tags before the fence need that port.
  [[nodiscard]] bool admits(std::uint32_t port) const;
  /// Deadlines may need it, and its messages are not what piles up.
  [[nodiscard]] bool spares(std::uint32_t port) const;
  [[nodiscard]] std::string describe_limit() const;

 private:
  [[nodiscard]] bool is_near_limit() const;
  [[nodiscard]] bool outruns_room(Time reached) const;
  [[nodiscard]] bool is_at_disk_limit() const;
  [[nodiscard]] link::Shortage shortage() const;
  /// The oldest tag in the receivers that are full, or only in those for which it must wait though it has
  /// room.
  enum class Receivers : std::uint8_t { all, binding };
  [[nodiscard]] Time oldest_in(Receivers which, Duration now) const;
  /// How far overdue ticks may go, beside a reader at `oldest`.
  [[nodiscard]] Time step_with(Time oldest, Time reached) const;
  /// None goes past a full receiver that the federate sends to.
  void set_needs(std::vector<Time> needs, Duration now);
  [[nodiscard]] Time awaited_from(std::uint32_t federate) const {
    return needs_.empty() ? awaited_ : std::max(awaited_, needs_[federate]);
  }
  void find_fillers_of_receivers(Duration now);
  /// For each federate of a bulk shard.
  [[nodiscard]] std::vector<Time> pauses_with_needs() const;
  /// For each federate of a shard with deadlines. Those that fill its own disk stay at `fence`.
  [[nodiscard]] std::vector<Time> pauses_of_fillers(Time fence) const;
  void tell_senders();
  [[nodiscard]] std::optional<link::Full> tell(const InboundLinkSpec& link, bool pauses) const;

  LeaderParts parts_;
  order::Engine& engine_;
  Links& links_;
  const Room& room_;
  Duration lead_;
  std::optional<Backlogs> backlogs_;  // Set while the shard is full.
  std::optional<Untaken> untaken_;    // With deadlines, also while a receiver is.
  Fillers fillers_{parts_.state};
  Fillers receivers_fillers_{parts_.state};
  std::vector<Time> needs_;  // As Backlogs has them, while `awaited_` is set in a bulk shard.
  Time position_ = forever;
  Time for_receivers_ = forever;  // Where receivers alone put it.
  Time awaited_ = forever;        // The oldest tag, unless a reader keeps the shard from getting to it.
  Duration reviewed_at_ = Duration::min();
  std::uint64_t reviewed_activity_ = 0;
  Duration pace_ends_at_ = Duration::min();
  Time paced_from_ = Time::min();
  Time laggard_ = forever;  // The oldest tick of a source that the others have left behind.
  Time laggard_paced_from_ = forever;
  bool pauses_all_ = false;
  std::uint64_t logged_ = 0;   // Toward the pace.
  bool past_pace_ = false;     // At the last review.
  bool keeps_step_ = false;    // It makes up overdue ticks no faster than they are read.
  bool has_piled_up_ = false;  // Its store has been large since it was last on time.
};

}  // namespace tw::shard
