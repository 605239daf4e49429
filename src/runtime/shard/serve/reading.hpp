#pragma once

#include <vector>

#include "model/shard_spec.hpp"
#include "protocol/client_messages.hpp"
#include "storage/log.hpp"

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
  enum class Progress : std::uint8_t { waiting, more, lost };

  /// The channels are outputs of the shard.
  Reading(std::vector<Channel> channels, const ShardSpec& spec);

  [[nodiscard]] const std::vector<Channel>& channels() const { return channels_; }
  [[nodiscard]] bool wants(Channel channel) const { return wanted_[channel]; }

  /// Reads some more, no further than `last`. Thinned entries still hold its messages from `kept_from` on.
  Progress collect(storage::Log& log, Index last, std::optional<Index> kept_from, Bookmark& place,
                   std::vector<protocol::Message>& messages);
  /// Of the log, in all calls so far.
  [[nodiscard]] std::uint64_t scanned_bytes() const { return scanned_bytes_; }

 private:
  std::vector<Channel> channels_;
  std::vector<bool> wanted_;
  std::uint64_t scanned_bytes_ = 0;
};

}  // namespace tw::shard
