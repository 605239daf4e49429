#pragma once

// The messages of clients, which no release may change, since a vehicle outlives many. So nothing in this
// folder may use a stored type. docs/internals/protocol.md says how the protocol grows instead.
//
// A frame's first byte is its position in one of these lists. The lists of all messages begin with them.

#include <variant>

#include "protocol/frozen/directory.hpp"
#include "protocol/frozen/publishing.hpp"
#include "protocol/frozen/seats.hpp"
#include "protocol/frozen/subscribing.hpp"

namespace tw::protocol {

using ClientRequest = std::variant<Ping, AwaitTakeover, AwaitServing, PassOn, OpenSession, GetEpoch,
                                   ListShards, Publish, Resend, GetProgress, CloseSession, TellClock,
                                   TellMisfit, Subscribe, Acknowledge, TakeSeat, FindSeats, TellCommands>;

using ClientReply = std::variant<Leadership, NotLeader, Refused, SessionOpened, Epoch, ShardsListed, Saved,
                                 Refusals, PortProgress, SessionClosed, Subscribed, Messages, Skipped,
                                 Acknowledged, SeatTaken, SeatsFound>;

using ClientQuestion = std::variant<Describe, FindPorts, FindSubscriber, GetNodeChanges, GetGenerationEnd,
                                    FindEndedPorts, GetMissed>;

using ClientAnswer = std::variant<Overview, Ports, NodeChanges, GenerationEnded, Messages, Exiting, Unknown>;

}  // namespace tw::protocol
