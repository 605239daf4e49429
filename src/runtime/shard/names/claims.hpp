#pragma once

// How claims travel, and how the shard that keeps them logs them.

#include "model/stop_plan.hpp"
#include "shard/lead/leader_parts.hpp"
#include "shard/names/claimant.hpp"
#include "shard/stop/stop_line.hpp"

namespace tw::shard {

/// Sends the node's request if it is due. The answer comes to its copy of the shard `from`. Returns how long
/// it can wait.
Duration send_claim(Claimant& claimant, ShardId from, ShardId keeper, StopLine& line, Duration now);

/// Adds to the open batch. The node's own `claimant` hears of the list once that is committed.
void log_claim(const history::Claim& claim, Tables& tables, CommitGate& gate, Claimant* claimant);

/// Logs the claim if it was judged against the whole list, and answers after the commit.
void answer_claim(const CopyContext& copy, Tables& tables, CommitGate& gate, WorkerAddress from,
                  ShardId its_shard, const ClaimRequest& request);

}  // namespace tw::shard
