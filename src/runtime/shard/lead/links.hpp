#pragma once

#include <map>

#include "link/exports.hpp"
#include "link/inbound.hpp"
#include "shard/clock/clock_log.hpp"
#include "shard/envelope.hpp"
#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

/// A leader's links to other shards, joined to the network.
class Links final : private link::Wire {
 public:
  /// `halt` is called if this leader proves to have an old disk.
  Links(const LeaderParts& parts, order::Engine& engine, Tables& tables, Term term, link::Epoch epoch,
        const ClockLog& clocks, Counters& counters, std::function<void(std::string)> halt);

  /// Throws DecodeError.
  void receive(WorkerAddress from, const Envelope& envelope, ByteView message, Duration now);
  void reconnected(WorkerAddress peer, Duration now);
  void sealed(Index index);
  /// Until the leader is `serving`, it only sets the links up. Returns when to call it again.
  Duration poll(bool serving, const Quantum& quantum, Duration now);

  [[nodiscard]] bool hears(ShardId sender) const { return inbound_.at(sender).in_touch(); }
  /// By its position in the spec.
  link::Inbound& inbound(std::uint32_t link) { return inbound_.at(parts_.spec.inbound[link].from); }
  link::Exports& exports() { return exports_; }
  [[nodiscard]] const link::Exports& exports() const { return exports_; }

 private:
  void send(WorkerAddress to, ShardId shard, const link::Control& control) override;
  void send(WorkerAddress to, ShardId shard, const link::Parcel& parcel, ByteView messages) override;
  void found_behind(std::string evidence) override;
  link::Inbound& inbound_from(ShardId shard);
  link::Outbound& outbound_to(ShardId shard);

  LeaderParts parts_;
  order::Engine& engine_;
  const ClockLog& clocks_;
  Counters& counters_;
  std::function<void(std::string)> halt_;
  link::Exports exports_;
  std::map<ShardId, link::Inbound> inbound_;
  Bytes frame_;
};

}  // namespace tw::shard
