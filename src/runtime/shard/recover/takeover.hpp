#pragma once

#include "shard/clock/clock_check.hpp"
#include "shard/lead/leader.hpp"
#include "shard/recover/memory_wait.hpp"
#include "shard/recover/standby.hpp"
#include "shard/retain/upkeep.hpp"

namespace tw::shard {

/// Gets a copy ready to lead, and makes its Leader. That takes the state that its log leads to, the code that
/// the log names, numbers for that code's enumerators, and a clock that the log bears out.
class Takeover {
 public:
  struct Attempt {
    std::unique_ptr<Leader> leader;  // Null if something is still missing.
    bool again = false;              // There is more to do at once.
  };

  Takeover(const CopyContext& copy, replication::Consensus& consensus, const abi::Catalog& catalog,
           Upkeep& upkeep);

  void on_code_report(WorkerAddress from, CodeReport report);
  /// Throws DecodeError.
  void on_claims(ByteView message);
  void on_connected(WorkerAddress peer) { roll_.on_connected(peer); }
  void replace_peer(WorkerAddress former, WorkerAddress holder) { roll_.replace_peer(former, holder); }
  /// While it is drained, it leaves the lead to other copies.
  void set_drained(bool drained);

  /// Gets the node's new enumerators recorded. Returns how long it can wait.
  Duration pursue_claim();
  /// Replays a little as a follower. Returns whether there is more.
  bool stand_by();
  /// The copy has been elected, and its clock and its enumerators may be used.
  bool may_begin() { return consensus_.accepts_proposals() && clock_check_.passes() && !lacks_names_; }
  [[nodiscard]] bool awaits_clock() const { return clock_check_.is_waiting(); }
  /// Replays a little of all that is left. Call `on_step_down` before a leader that it made is dropped.
  Attempt attempt();
  void on_step_down();
  /// Call a few times a second.
  void review_code(Duration now);

  Rebuilder& rebuilder() { return rebuilder_; }
  Standby& standby() { return standby_; }
  void describe(protocol::ShardStatus& status) const;

 private:
  [[nodiscard]] std::optional<CodeId> lacking_code() const;
  /// A copy that lacks fit code, memory or entries that others wait for, leaves the lead to one that has
  /// them.
  void review_reluctance();
  std::unique_ptr<Leader> make_leader(Rebuilder::Rebuilt rebuilt, const history::Claim& claim);

  const CopyContext& copy_;
  replication::Consensus& consensus_;
  Upkeep& upkeep_;
  CodeRoll roll_;
  Rebuilder rebuilder_;
  Standby standby_;
  ClockCheck clock_check_;
  MemoryWait memory_wait_{copy_, rebuilder_};
  const Leader* leader_ = nullptr;
  std::optional<order::StateLog::Obstacle> dropped_;  // Why its last leader gave up a batch, if it did.
  std::optional<CodeId> lack_told_;
  bool drained_ = false;
  bool is_claiming_ = copy_.options.claimant != nullptr;
  bool lacks_names_ = false;  // The table lacks some of its code's, so it must not lead.
};

}  // namespace tw::shard
