#pragma once

#include <map>
#include <optional>

#include "base/code_store.hpp"
#include "shard/worker/environment.hpp"

namespace tw::shard {

/// What a copy tells the shard's others about code.
struct CodeReport {
  std::vector<CodeId> offered;                // Its own, and what that stands in for.
  std::optional<std::vector<CodeId>> needed;  // From a leader: what it takes to follow it as leader.
  bool asks = false;                          // For a report in return.
  std::vector<CodeId> of_backlogs{};          // With `needed`: the earlier code that every copy must keep.
};

/// Keeps track of which copies have which code. It decides when new code starts and who should lead, and no
/// answer depends on it: a copy that leads finds in the log which code it must use.
class CodeRoll {
 public:
  /// With no `codes` it does nothing.
  CodeRoll(const ShardSpec& spec, WorkerAddress self, CodeStore* codes, Network& network);

  void on_report(WorkerAddress from, CodeReport report, Duration now);
  void on_connected(WorkerAddress peer) { send(peer, true); }
  void replace_peer(WorkerAddress former, WorkerAddress holder) {
    if (peers_.erase(former) > 0) peers_[holder];
  }
  /// Call a few times a second. A copy that leads says what is `needed`.
  void poll(std::optional<std::vector<CodeId>> needed, Duration now, std::vector<CodeId> of_backlogs = {});

  /// Of the shard's federates, sinks and drivers. Empty for a copy that can never lead.
  [[nodiscard]] const std::vector<CodeId>& started_with() const { return started_with_; }
  /// Most copies were started with this one's own code, and none that is up with another.
  [[nodiscard]] bool is_agreed(Duration now) const;
  /// Why this node tries its own code on no more federates, if so. It then has the others hold back too.
  [[nodiscard]] const std::string& refusal() const { return refusal_; }
  /// What the last leader needed, and this node does not have.
  [[nodiscard]] std::optional<CodeId> lacking() const { return lacking_; }
  /// The earlier code that the last leader's backlogs need.
  [[nodiscard]] const std::vector<CodeId>& of_backlogs() const { return of_backlogs_; }
  /// Code of a backlog that this node does not keep. It can lead until that work comes up.
  [[nodiscard]] std::optional<CodeId> unkept() const { return unkept_; }

 private:
  struct Peer {
    bool agrees = false;
    Duration heard_at{};
  };

  void send(WorkerAddress to, bool asks);
  void look_for_needed();
  /// Returns whether there was any.
  bool withdraw_condemned();

  const ShardSpec& spec_;
  CodeStore* codes_;
  Network& network_;
  std::vector<CodeId> own_;  // Of the C++ federates alone, since only their steps are made again.
  std::vector<CodeId> started_with_;
  std::map<WorkerAddress, std::optional<Peer>> peers_;  // The others that could lead.
  CodeReport report_;
  Duration report_at_ = Duration::min();
  std::vector<CodeId> needed_;
  std::optional<CodeId> lacking_;
  std::vector<CodeId> of_backlogs_;
  std::optional<CodeId> unkept_;
  std::string refusal_;
};

}  // namespace tw::shard
