#pragma once

#include <map>
#include <memory>
#include <vector>

#include "audit/findings.hpp"
#include "audit/link_check.hpp"
#include "model/plan.hpp"
#include "storage/log.hpp"

namespace tw::audit {

class ShardCheck;

/// Checks a federation's committed history against the five promises. It does no I/O and shares no logic with
/// the runtime. Its memory follows the messages that wait, not the length of the history.
class Verifier {
 public:
  /// `plan` outlives the verifier.
  explicit Verifier(const Plan& plan);
  ~Verifier();

  /// A shard's entries come in ascending order; any that are missing or thin count as trimmed. Different
  /// shards may be fed from different threads.
  void feed(ShardId shard, const storage::Entry& entry);

  /// The shard may have committed more than it is fed, so what others got from later entries goes unchecked.
  void may_go_on(ShardId shard) {
    for (const OutboundLinkSpec& out : plan_.shards[shard].outbound) link(shard, out.to)->sender_may_go_on();
  }

  /// `stop_completed`: the run ended in a stop that every shard finished, so nothing through its tag may
  /// wait, but for what the log says that it left waiting for clients.
  Findings finish(bool stop_completed);
  /// In its place, for a shard whose neighbours' histories are elsewhere: all but the check of its links.
  Findings finish_alone(ShardId shard, bool stop_completed);

 private:
  LinkCheck* link(ShardId from, ShardId to);
  void excuse_waits_for_clients();
  void finish_link(const ShardSpec& receiver, const InboundLinkSpec& inbound, bool stop_completed,
                   Findings& findings);

  const Plan& plan_;
  std::map<std::pair<ShardId, ShardId>, std::unique_ptr<LinkCheck>> links_;
  std::vector<std::unique_ptr<ShardCheck>> shards_;
};

}  // namespace tw::audit
