#pragma once

#include "shard/lead/cycle.hpp"
#include "shard/lead/leader_parts.hpp"
#include "shard/lead/parcel_pacer.hpp"
#include "shard/serve/subscriptions.hpp"

namespace tw::shard {

/// A batch of this size is sealed at once.
inline constexpr std::size_t full_batch_bytes = std::size_t{1} << 20U;

/// Turns a leader's open batch into a log entry, and knows how much of its work has been proposed.
class Sealer {
 public:
  Sealer(const LeaderParts& parts, order::Engine& engine, CommitGate& gate, Cycle& cycle,
         const Subscriptions& subscriptions, const ParcelPacer& pacer)
      : parts_(parts),
        engine_(engine),
        gate_(gate),
        cycle_(cycle),
        subscriptions_(subscriptions),
        pacer_(pacer),
        last_active_(gate.open_index()) {}

  /// Something is waiting to be sealed.
  [[nodiscard]] bool has_unsealed() const { return gate_.has_unsealed() || engine_.frontiers().has_news(); }
  /// On the monotonic clock.
  [[nodiscard]] Duration due_at(Duration now) const;
  /// Adds the states of the open batch's steps. If it cannot, it drops all but the batch's quarantines and
  /// returns false.
  bool save_states();
  /// Why it did that. Only a fresh replay can then go on.
  [[nodiscard]] std::optional<order::StateLog::Obstacle> dropped() const { return dropped_; }
  /// Proposes the open batch, and returns its size.
  std::size_t seal(Duration now);

  /// Nothing that a stop must wait for has happened since the last seal.
  [[nodiscard]] bool has_sealed_all_work() const {
    return sealed_activity_ == engine_.activity() && sealed_stop_ == parts_.state.stop;
  }
  [[nodiscard]] bool has_sealed_through_stop() const {
    return has_sealed_all_work() && engine_.reached_stop();
  }
  /// The last entry with such work.
  [[nodiscard]] Index last_active() const { return last_active_; }

 private:
  /// Whether anything outside the shard waits for the open batch.
  [[nodiscard]] bool is_awaited() const;
  [[nodiscard]] Cycle::Demand demand(Duration now) const;
  [[nodiscard]] Duration awaited_due_at(Duration now) const;

  const LeaderParts& parts_;
  order::Engine& engine_;
  CommitGate& gate_;
  Cycle& cycle_;
  const Subscriptions& subscriptions_;
  const ParcelPacer& pacer_;
  Duration next_save_at_ = Duration::min();
  std::uint64_t sealed_results_ = 0;
  std::uint64_t sealed_subscribed_ = 0;
  std::uint64_t sealed_activity_ = 0;
  std::optional<Tag> sealed_stop_;
  Index last_active_;
  std::optional<order::StateLog::Obstacle> dropped_;
};

}  // namespace tw::shard
