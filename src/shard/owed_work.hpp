#pragma once

// Which of a leader's federates are behind with their work. How far behind is too far is for the observer.

#include "shard/leader_parts.hpp"
#include "shard/sink_feed.hpp"

namespace tw::shard {

/// Tells the observer who is behind, and fills in what holds up the whole shard or a port. It takes one pass
/// over the federates.
void review_owed_work(const LeaderParts& parts, const SinkFeed& sinks, protocol::ShardStatus& status);

}  // namespace tw::shard
