#pragma once

// Reads a leader's federates for an operator. It changes nothing.

#include "shard/lead/leader_parts.hpp"
#include "shard/lead/links.hpp"

namespace tw::shard {

/// Nothing if the shard has no such federate or channel.
std::optional<protocol::FederateStatus> explain(const LeaderParts& parts, const Links& links,
                                                const protocol::Explain& asked);

/// Fills in how far the shard has got, and who is behind it. It takes no pass over the federates.
void describe_progress(const LeaderParts& parts, const Links& links, Duration now,
                       protocol::ShardStatus& status);

/// Fills in the lag, the waits, the queues and the quarantines, in one pass over the federates.
void describe_federates(const LeaderParts& parts, protocol::ShardStatus& status);

}  // namespace tw::shard
