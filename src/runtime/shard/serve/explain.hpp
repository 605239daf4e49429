#pragma once

// Reads a leader's federates for an operator. It changes nothing.

#include "shard/lead/leader_parts.hpp"
#include "shard/lead/links.hpp"

namespace tw::shard {

/// Nothing if the shard has no such federate or channel.
std::optional<protocol::FederateStatus> explain(const LeaderParts& parts, const Links& links,
                                                const protocol::Explain& asked);

/// Fills in the lag, the waits, the queues and the quarantines, in one pass over the federates. Returns
/// whether each event that is due waits without limit, for an input or for a release.
bool take_census(const LeaderParts& parts, protocol::ShardStatus& status);

}  // namespace tw::shard
