#pragma once

#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

/// Call before the engine starts. If the log `may_lack` batches that were let out, the last leader's lease
/// binds this one.
void settle_lease(order::State& state, Tables& tables, bool may_lack);

/// Keeps a lease in the log. A federate whose sender is missing is left out of it, since a power cut would
/// otherwise hold that federate until the sender is back.
class LeaseKeeper {
 public:
  LeaseKeeper(const LeaderParts& parts, order::Engine& engine, CommitGate& gate, history::Lease& lease,
              std::span<order::Member> members);

  /// Call before a batch is sealed. No lease reaches past the planned stop. `far_behind`: the shard is
  /// catching up.
  void update(Time planned_stop, bool far_behind);

 private:
  [[nodiscard]] Duration between_renewals() const;
  bool is_stale(bool far_behind);
  bool has_stopped();
  /// An input that it can time out has not been heard as far as was due by that time.
  [[nodiscard]] bool misses_sender(std::uint32_t federate, Time due_by) const;
  void expose_those_that_miss_senders();
  void cover_those_whose_senders_are_back(Time now);
  void end_bound(Time now);
  void write(Time until);

  LeaderParts parts_;
  CommitGate& gate_;
  history::Lease& lease_;
  std::span<order::Member> members_;
  Duration stale_after_;
  Time first_bound_;  // The engine keeps to it, also once the log says that it has ended.
  // These three are as at the last update.
  std::optional<Tag> stop_;
  Tag furthest_;
  std::uint64_t activity_ = 0;
  Time advanced_ = Time::min();  // When the furthest tag last did.
  Time renewed_ = Time::min();
  Time next_look_ = Time::min();  // At whether the bound is passed, and senders are back.
};

}  // namespace tw::shard
