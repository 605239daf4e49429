#pragma once

#include "shard/clock/clock_check.hpp"
#include "shard/lead/leader.hpp"
#include "shard/recover/memory_wait.hpp"
#include "shard/recover/standby.hpp"
#include "shard/retain/upkeep.hpp"

namespace tw::shard {

/// Gets a copy ready to lead, and makes its Leader. That takes the state that its log leads to, the modules
/// of the steps that it must make again, and a clock that the log bears out.
class Takeover {
 public:
  struct Attempt {
    std::unique_ptr<Leader> leader;  // Null if something is still missing.
    bool again = false;              // There is more to do at once.
  };

  Takeover(const CopyContext& copy, replication::Consensus& consensus, const abi::Catalog& catalog,
           Upkeep& upkeep);

  /// While it is drained, it leaves the lead to other copies.
  void set_drained(bool drained);

  /// Replays a little as a follower. Returns whether there is more.
  bool stand_by();
  /// The copy has been elected, and its clock may be used.
  bool may_begin() { return consensus_.accepts_proposals() && clock_check_.passes(); }
  [[nodiscard]] bool awaits_clock() const { return clock_check_.is_waiting(); }
  /// It would lead now, but for a module that is loading.
  [[nodiscard]] bool awaits_load() const { return consensus_.leading() && rebuilder_.awaits_load(); }
  /// Replays a little of all that is left. Call `on_step_down` before a leader that it made is dropped.
  Attempt attempt();
  void on_step_down();
  /// Loads the modules that the shard needs, so that a takeover does not have to. Call a few times a second.
  void review_modules();

  Rebuilder& rebuilder() { return rebuilder_; }
  Standby& standby() { return standby_; }
  void describe(protocol::ShardStatus& status) const;

 private:
  /// A copy that lacks modules, memory or entries that others wait for, leaves the lead to one that has
  /// them.
  void review_reluctance();
  std::unique_ptr<Leader> make_leader(Rebuilder::Rebuilt rebuilt);

  const CopyContext& copy_;
  replication::Consensus& consensus_;
  Upkeep& upkeep_;
  Rebuilder rebuilder_;
  Standby standby_;
  ClockCheck clock_check_;
  MemoryWait memory_wait_{copy_, rebuilder_};
  const Leader* leader_ = nullptr;
  std::optional<order::StateLog::Obstacle> dropped_;  // Why its last leader gave up a batch, if it did.
  std::optional<CodeId> lacking_;
  std::vector<TypeCode> devices_;
  bool drained_ = false;
};

}  // namespace tw::shard
