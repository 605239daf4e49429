#pragma once

#include <map>

#include "link/exports.hpp"
#include "link/inbound.hpp"
#include "shard/clock/clock_log.hpp"
#include "shard/lead/leader_parts.hpp"
#include "shard/worker/envelope.hpp"
#include "shard/worker/spare_time.hpp"

namespace tw::shard {

/// A leader's links to other shards, joined to the network.
class Links final : private link::Wire {
 public:
  /// `halt` is called if this leader proves to have an old disk.
  Links(const LeaderParts& parts, order::Engine& engine, Tables& tables, Term term, link::Epoch epoch,
        ClockLog& clocks, std::function<void(std::string)> halt);

  /// Throws DecodeError.
  void receive(WorkerAddress from, const Envelope& envelope, ByteView message, Duration now);
  void reconnected(WorkerAddress peer, Duration now);
  void sealed(Index index);
  void set_full(ShardId sender, std::optional<link::Full> full) { inbound_from(sender).set_full(full); }
  /// Returns when to call it again.
  Duration poll(Duration now);
  /// Does a little of what can wait for live work. Returns whether it did anything, and so needs a poll.
  bool catch_up(Duration now);

  [[nodiscard]] bool hears(ShardId sender) const { return inbound_.at(sender).in_touch(); }
  /// The shards that are silent on a link, in either direction.
  [[nodiscard]] std::vector<ShardId> unheard(Duration now) const;
  link::Exports& exports() { return exports_; }
  [[nodiscard]] const link::Exports& exports() const { return exports_; }

  /// Called with the backup's number, before the shard takes anything from a parcel that has one.
  std::function<void(std::uint64_t)> before_marked_parcel;

 private:
  void send(WorkerAddress to, ShardId shard, const link::Control& control) override;
  void send(WorkerAddress to, ShardId shard, const link::Parcel& parcel, ByteView messages) override;
  void found_behind(std::string evidence) override;
  void tell_anchor(Index entry, std::optional<std::uint64_t>& told, history::Writer& messages) override;
  void hear_anchor(std::uint32_t link, const history::Anchor& anchor) override;
  link::Inbound& inbound_from(ShardId shard);
  link::Outbound& outbound_to(ShardId shard);

  LeaderParts parts_;
  order::Frontiers& frontiers_;
  ClockLog& clocks_;
  std::function<void(std::string)> halt_;
  link::Exports exports_;
  std::map<ShardId, link::Inbound> inbound_;
  LesserShare repayments_share_;
  Bytes frame_;
};

}  // namespace tw::shard
