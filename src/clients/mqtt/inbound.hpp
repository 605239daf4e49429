#pragma once

#include "mqtt/leg.hpp"
#include "tagwarden/client.hpp"

namespace tw::mqtt {

/// From topics to ingress ports. The broker hears that a message has arrived only once it is saved.
std::unique_ptr<Leg> make_inbound(Client& client, const std::vector<InRoute>& routes, const Shared& shared);

/// Throws if the routes do not fit their ports. It takes no session, and waits for no shard.
void check_inbound(Client& client, const std::vector<InRoute>& routes);

}  // namespace tw::mqtt
