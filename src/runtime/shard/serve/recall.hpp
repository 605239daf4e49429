#pragma once

// A copy may lack part of the replay window, as after damage or on a fuller disk. While it leads, the other
// copies read that part for its subscribers. They keep no state for it.

#include <map>

#include "shard/serve/reading.hpp"
#include "shard/worker/environment.hpp"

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
  std::optional<Index> first;  // Of its log, if that begins after the entry that was asked for.
  Bookmark after;              // Unchanged if the entry is still on its way from the disk.
  std::vector<protocol::Message> messages;
};

/// Throws DecodeError.
Recalled answer(Recall question, const ShardSpec& spec, storage::Log& log, Index committed);

/// Whom one subscriber's leader asks, and when. It stays with a copy for as long as that brings progress.
class Lenders {
 public:
  Lenders(const ShardSpec& spec, NodeId self, Duration now);

  /// The copy to ask now, if one is due. Unless `patient`, one that stays silent is taken to lack the entry.
  std::optional<WorkerAddress> poll(Duration now, bool patient);
  void on_answer(WorkerAddress from, const Recalled& answer, Duration now);

  /// Every copy lacks the entry.
  [[nodiscard]] bool exhausted() const { return lacking_.size() == copies_.size(); }
  /// The earliest later entry that any of those holds.
  [[nodiscard]] Index earliest() const;
  /// It waits for a copy that has long been silent.
  [[nodiscard]] bool is_stuck() const { return stuck_; }
  [[nodiscard]] Duration ask_at() const { return ask_at_; }

 private:
  void turn_to_next(Duration now);

  std::vector<WorkerAddress> copies_;  // The first is being asked.
  std::map<NodeId, Index> lacking_;    // With where each one's log begins.
  Duration ask_at_;
  std::optional<Duration> give_up_at_;
  bool stuck_ = false;
};

}  // namespace tw::shard
