#pragma once

#include <memory>

#include "protocol/client_messages.hpp"
#include "shard/worker/copy_context.hpp"
#include "shard/worker/envelope.hpp"

namespace tw::shard {

/// A copy's consensus, joined to the network. The consensus knows the shard's copies by number, and this
/// knows where they are.
class Peers {
 public:
  /// These two are as in replication::Settings.
  Peers(const CopyContext& copy, std::function<bool()> may_drop_log, std::function<void()> before_handover);

  [[nodiscard]] replication::Consensus& consensus() const { return *consensus_; }
  [[nodiscard]] WorkerAddress address_of(replication::CopyId copy) const;
  /// The copy that sent a frame of the consensus. `none` unless both ends agree on which copies they hold.
  [[nodiscard]] replication::CopyId sender_of(WorkerAddress from, const Envelope& envelope) const;
  /// `none` unless that worker holds another copy of the shard.
  [[nodiscard]] replication::CopyId other_copy_at(WorkerAddress address) const;
  /// Adds its signs of life, to be repeated for at most that long.
  void add_signs(std::vector<Sign>& signs, Duration repeat_for);
  /// This copy's leader has kept the thread for that long.
  void allow_for_slow_call(Duration lasted);
  [[nodiscard]] bool can_hand_over() const;
  void describe(protocol::ShardStatus& status) const;

 private:
  [[nodiscard]] replication::Settings settings() const;
  void pack(replication::CopyId to, ByteView head);
  void send(replication::CopyId to, ByteView head, const SharedBytes& body);

  const CopyContext& copy_;
  replication::CopyId self_ = copy_.options.copy;
  Bytes frame_;
  std::unique_ptr<replication::Consensus> consensus_;
};

}  // namespace tw::shard
