#pragma once

#include "client/hub.hpp"

namespace tw::client {

/// `found` answers the `question`. Throws ClientError unless its ports have each enumerator of the program's
/// type, and agree with it on those and on units. A name that they lacked could later go to another value.
void require_known_names(Hub& hub, const protocol::Question& question, const protocol::Ports& found,
                         const Facts& declared);

/// The answers of the nodes that may lead the shard which decides names and settings.
std::vector<protocol::Ports> ask_keepers_of_names(Hub& hub, const protocol::Question& question);

}  // namespace tw::client
