#pragma once

// What a shard does when it is out of room: it runs no tag past its fence, and takes in only what the tags
// before the fence need.
//
// The fence is a little past the oldest tag that the shard, or a full receiver, has yet to run. So it is
// never before the federation's oldest tag, which needs nothing later, and no circular wait can form. It
// stands still only for a reader that is away or slow. Federates that have little of a backlog do not count.

#include <optional>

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

  /// Spare work. Returns whether there was any.
  bool look_back(Duration now) { return untaken_ && untaken_->look_back(now); }

  /// When `review` is next wanted. Ask after each slice of work.
  [[nodiscard]] Duration due_at(Duration now) const;
  /// Moves the fence, and tells senders. Returns whether there may be new work.
  bool review(Duration now);

  [[nodiscard]] bool is_full() const { return untaken_.has_value(); }
  /// It takes in only what `admits` allows.
  [[nodiscard]] bool limits_ingress() const { return room_.at_quota() || for_receivers_ != forever; }
  [[nodiscard]] bool admits(std::uint32_t port) const;
  [[nodiscard]] std::string describe_limit() const;

 private:
  [[nodiscard]] bool outruns_room(Time reached) const;
  /// Even deadlines must give way.
  [[nodiscard]] bool is_out_of_disk() const;
  /// The oldest tag in the receivers that are full, or only in those for which it must wait though it has
  /// room.
  enum class Receivers : std::uint8_t { all, binding };
  [[nodiscard]] Time oldest_in(Receivers which, Duration now) const;
  [[nodiscard]] std::optional<link::Full> tell(const InboundLinkSpec& link, bool pauses) const;

  LeaderParts parts_;
  order::Engine& engine_;
  Links& links_;
  const Room& room_;
  Duration lead_;
  std::optional<Untaken> untaken_;  // Set while the shard is full.
  Time position_ = forever;
  Time for_receivers_ = forever;  // Where receivers alone put it.
  Time awaited_ = forever;        // The oldest tag, unless a reader keeps the shard from getting to it.
  Duration reviewed_at_ = Duration::min();
  std::uint64_t reviewed_activity_ = 0;
  Duration pace_ends_at_ = Duration::min();
  Time paced_from_ = Time::min();
  std::uint64_t logged_ = 0;   // Toward the pace.
  bool past_pace_ = false;     // At the last review.
  bool keeps_step_ = false;    // It makes up overdue ticks no faster than they are read.
  bool has_piled_up_ = false;  // Its store has been large since it was last on time.
};

}  // namespace tw::shard
