#pragma once

#include <vector>

#include "protocol/client_frames.hpp"
#include "shard/retain/fetch.hpp"

namespace tw::shard {

/// A subscriber's place in the shard's history.
struct Bookmark {
  history::Cursor cursor;
  bool seeking = false;  // It asked for the earliest there is, and that has not been found yet.

  friend bool operator==(Bookmark, Bookmark) = default;
};

bool are_outputs(const std::vector<Channel>& channels, const ShardSpec& spec);

/// Picks one subscriber's messages out of a log.
class Reading {
 public:
  /// The channels are outputs of the shard.
  Reading(std::vector<Channel> channels, const ShardSpec& spec);

  [[nodiscard]] const std::vector<Channel>& channels() const { return channels_; }

  /// Takes the messages at `place` from that entry, and moves on. Returns false if they are gone. Thinned
  /// entries still hold them from `kept_from` on.
  bool take(const storage::Entry& entry, std::optional<Index> kept_from, Bookmark& place,
            protocol::MessagesWriter& messages) const;
  /// The batch with only its messages.
  [[nodiscard]] Bytes filter(ByteView batch) const;

 private:
  std::vector<Channel> channels_;
  std::vector<bool> wanted_;
};

/// Answers a question for messages. Throws DecodeError.
Fetched lend_messages(const Fetch& question, const ShardSpec& spec, storage::Log& log, Index committed,
                      const Quantum& quantum);

}  // namespace tw::shard
