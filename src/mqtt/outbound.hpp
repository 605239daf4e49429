#pragma once

#include "mqtt/leg.hpp"
#include "tagwarden/client.hpp"

namespace tw::mqtt {

/// From outputs to topics. A command is sent at most once, and only before its deadline. A durable
/// subscriber's event is sent until the broker has confirmed it.
std::unique_ptr<Leg> make_outbound(Client& client, const OutRoute& route, std::string client_id,
                                   const Shared& shared);

}  // namespace tw::mqtt
