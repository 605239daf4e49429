#pragma once

#include "mqtt/fence.hpp"
#include "mqtt/leg.hpp"
#include "mqtt/routing.hpp"
#include "tagwarden/client.hpp"

namespace tw::mqtt {

/// From outputs to topics. A command is sent at most once, and only before its deadline. A durable
/// subscriber's event is sent until the broker has confirmed it.
/// The routes are one for commands, or all of one durable subscriber, which has only one place to go on from.
/// Commands need a `fence`, unless their own connection has its name.
std::unique_ptr<Leg> make_outbound(const Client& client, const std::vector<OutRoute>& routes,
                                   std::string client_id, BridgeFence* fence, const Shared& shared);

/// Throws if a route does not fit its outputs, or would feed the `incoming` ones. It waits for no shard.
void check_outbound(Client& client, const OutRoute& route, const Routing& incoming);

}  // namespace tw::mqtt
