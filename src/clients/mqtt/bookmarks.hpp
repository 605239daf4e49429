#pragma once

// A bridge of format 3 saved no ids, and may have ended before it acknowledged its last round. But each port
// has its bookmark: the packet identifier and a hash of the last message that it saved there.

#include "mqtt/inbound.hpp"
#include "mqtt/lineup.hpp"

namespace tw::mqtt {

/// If a bookmarked message has come again, that and its port's resends before it are saved already. It leaves
/// out routes with no `id`, where an equal message may be a new one.
void pass_over_bookmarked(Lineup& lineup, Inbound& inbound);

}  // namespace tw::mqtt
