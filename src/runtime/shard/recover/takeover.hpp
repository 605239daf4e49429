#pragma once

#include "protocol/client_messages.hpp"
#include "shard/clock/clock_check.hpp"
#include "shard/copy_context.hpp"
#include "shard/recover/code_tracker.hpp"
#include "shard/recover/standby.hpp"

namespace tw::shard {

/// Gets a copy ready to lead. That takes the state that its log leads to, the code that the log names, and a
/// clock that the log bears out.
class Takeover {
 public:
  Takeover(const CopyContext& copy, replication::Consensus& consensus, const abi::Catalog& catalog,
           Shelf& shelf);

  void on_code_report(WorkerAddress from, CodeReport report);
  void on_connected(WorkerAddress peer) { code_.on_connected(peer); }
  void on_moved(WorkerAddress from, WorkerAddress to) { code_.on_moved(from, to); }
  void on_leader_heard(Duration now);
  void on_leader_suspected(Duration now) { standby_.on_leader_suspected(now); }
  /// While it is drained, it leaves the lead to other copies.
  void set_drained(bool drained);
  /// So it does while it cannot read an entry, since a copy that is being refilled may be waiting for that
  /// one.
  void set_damaged(bool damaged);

  /// Replays a little as a follower. Returns whether there is more.
  bool stand_by(const Quantum& quantum);
  /// The copy has been elected, and its clock may be used.
  bool may_begin() { return consensus_.accepts_proposals() && clock_check_.passes(); }
  /// Replays a little of all that is left. Returns whether there is more.
  bool replay();
  /// The state to lead with, once nothing is missing. The copy then leads until `step_down`.
  std::optional<Rebuilder::Rebuilt> finish();
  /// If its state is just what its entries through `reached` lead to, it goes on from there as an heir.
  void step_down(std::optional<Index> reached, Term term);
  /// Call a few times a second, with the code that the copy runs if it leads.
  void review_code(std::optional<std::vector<CodeId>> running);
  /// When the copy should take a turn though nothing arrives.
  [[nodiscard]] Duration wake_at(Duration now) const;

  /// The log's last entry is from before every leader that this process has known.
  [[nodiscard]] bool log_predates_start() const;
  [[nodiscard]] const CodeTracker& code_tracker() const { return code_; }
  Rebuilder& rebuilder() { return rebuilder_; }
  void describe(protocol::ShardStatus& status) const;

 private:
  [[nodiscard]] std::optional<CodeId> lacking_code() const;
  /// A copy that lacks code leaves the lead to one that has it.
  void review_reluctance() { consensus_.set_reluctant(drained_ || damaged_ || lacking_code()); }

  const CopyContext& copy_;
  replication::Consensus& consensus_;
  CodeTracker code_;
  Rebuilder rebuilder_;
  Standby standby_;
  ClockCheck clock_check_;
  bool leads_ = false;
  bool drained_ = false;
  bool damaged_ = false;
  std::optional<CodeId> lack_told_;
  std::optional<Term> first_led_term_;  // The first in which this process has led, or heard a leader.
};

}  // namespace tw::shard
