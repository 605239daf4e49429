#pragma once

// Which of a leader's federates are behind with their work. How far behind is too far is for the observer.

#include "shard/lead/leader_parts.hpp"
#include "shard/serve/sink_feed.hpp"

namespace tw::shard {

/// Tells the observer who is behind, and fills in what is ahead of the clock. It takes one pass
/// over the federates.
void review_owed_work(const LeaderParts& parts, const SinkFeed& sinks, Totals& totals,
                      protocol::ShardStatus& status);

/// When a sink with a `command_period` is owed its next command. `forever` for any other federate, and once
/// all its senders have ended. It follows from the log, so every leader gives the same answer.
Time command_due(const order::State& state, std::uint32_t federate);

}  // namespace tw::shard
