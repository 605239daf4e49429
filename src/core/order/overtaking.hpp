#pragma once

// When a message from another shard may be overtaken by later ones on its channel: only once it is sure to be
// tardy, since the order of tardy messages is promised to nobody.

#include "order/state.hpp"

namespace tw::order {

/// Whether the channel's readers go on without it in an outage, each by a timer and a timeout. A loop's
/// channels never count, because its shards compare numbers of messages and so rely on their order.
bool goes_on_without(const State& state, Channel channel);

/// Any message that the channel's writer tagged before this time is tardy for every reader.
Time closed_before(const State& state, Channel channel);

}  // namespace tw::order
