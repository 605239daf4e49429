#pragma once

// The logic of a stop, with no I/O and no clock.
//
// One look at each shard proves nothing: a shard seen drained may get a message from one that is looked at
// later, and that is drained by then. So once all look drained, all are asked again. If none has done
// anything between its two answers, there was a moment when all were drained together, and then nothing is
// left to happen.

#include <optional>
#include <string>
#include <vector>

#include "protocol/client_messages.hpp"

namespace tw::client {

class StopTally {
 public:
  /// `lead` is how far ahead of a shard's clock a tag is proposed. It doubles each time that was too little.
  StopTally(std::size_t shards, std::optional<Tag> at, Duration lead);

  /// A leader was found and has given its status. It voids any request under way.
  void connected(ShardId shard, const protocol::ShardStatus& status);
  /// What to ask next. A shard has one request under way at a time.
  protocol::Request ask(ShardId shard);
  void answered(ShardId shard, const protocol::ShardStatus& status);

  /// It only ever rises, which is why several coordinators agree in the end.
  [[nodiscard]] std::optional<Tag> tag() const { return tag_; }
  [[nodiscard]] bool complete() const { return confirmed_ == shards_.size(); }

  /// What keeps a shard from draining, as far as its last status shows.
  [[nodiscard]] std::vector<std::string> obstacles(ShardId shard) const;

 private:
  struct Shard {
    protocol::ShardStatus status;
    bool drained = false;
    std::optional<Tag> proposed;  // By the request under way.
    std::uint64_t asked_in = 0;   // The round of the request under way.
    std::uint64_t confirmed_in = 0;
  };

  void observe(Shard& shard, const protocol::ShardStatus& status);
  void raise(Tag tag);
  void begin_round();
  [[nodiscard]] Tag ahead_of(const protocol::ShardStatus& status) const;

  std::vector<Shard> shards_;
  std::optional<Tag> tag_;
  Duration lead_;
  std::uint64_t round_ = 1;  // Changes whenever what is known of any shard's drain does.
  std::size_t drained_ = 0;
  std::size_t confirmed_ = 0;
};

/// "ledger holds 2s, waiting for gate".
std::string describe(const protocol::Wait& wait);

}  // namespace tw::client
