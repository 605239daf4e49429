#pragma once

// A copy that was refilled skips the history that the shard itself no longer needs. While it leads, the other
// copies read that part of the replay window for its subscribers. They keep no state for it.

#include "shard/environment.hpp"
#include "shard/reading.hpp"

namespace tw::shard {

struct Recall {
  ClientId client = 0;
  std::vector<Channel> channels;
  Bookmark from;
  Index through = 0;  // The leader holds what follows.
};

struct Recalled {
  Recall question;
  bool gone = false;
  Bookmark after;  // Unchanged if the entry is still on its way from the disk.
  std::vector<protocol::Message> messages;
};

/// Throws DecodeError.
Recalled answer(Recall question, const ShardSpec& spec, storage::Log& log, Index committed);

/// Whom one subscriber's leader asks, and when. It stays with a copy for as long as that brings progress.
class Lenders {
 public:
  Lenders(const ShardSpec& spec, NodeId self, Duration now);

  /// The copy to ask now, if one is due.
  std::optional<WorkerAddress> poll(Duration now);
  void on_answer(WorkerAddress from, const Recalled& answer, Duration now);

  /// Each copy in turn has lacked the entry, or has been silent.
  [[nodiscard]] bool exhausted() const { return failures_ >= copies_.size(); }
  [[nodiscard]] Duration ask_at() const { return ask_at_; }

 private:
  void turn_to_next(Duration now);

  std::vector<WorkerAddress> copies_;  // The first is being asked.
  std::size_t failures_ = 0;
  Duration ask_at_;
  std::optional<Duration> give_up_at_;
};

}  // namespace tw::shard
