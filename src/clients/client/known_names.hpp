#pragma once

#include "client/hub.hpp"

namespace tw::client {

/// `found` answers the `question`. Returns it, or a later answer, once its ports have each field and
/// enumerator of the program's type, and agree with it on those and on units. Throws ClientError otherwise,
/// since a place or a name that they lacked could later go to something else.
protocol::Ports with_known_names(Hub& hub, const protocol::Question& question, protocol::Ports found,
                                 const Schema& expected, const Facts& declared,
                                 const std::string& holder = {});

/// Lets `fleet` show why the vehicle with that port, or that `holder` of its pool, is refused, and throws
/// ClientError.
[[noreturn]] void refuse_type(Hub& hub, const protocol::PortEntry& port, const std::string& reason,
                              const std::string& holder = {});

/// The answer of the node that keeps the table of names, if it is within reach.
std::optional<protocol::Ports> ask_for_all_names(Hub& hub, const protocol::Question& question);
/// The same, or it throws Unavailable.
protocol::Ports require_all_names(Hub& hub, const protocol::Question& question);
/// The same, but it first tries for the client's timeout, and across changes.
protocol::Ports await_all_names(Hub& hub, const protocol::Question& question);

/// The answers of the nodes that may lead the shard which decides names and settings.
std::vector<protocol::Ports> ask_keepers_of_names(Hub& hub, const protocol::Question& question);

}  // namespace tw::client
