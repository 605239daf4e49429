#pragma once

// A plan never hears of an enumerator that a restart adds, so nodes tell each other and their clients.

#include "base/facts.hpp"
#include "model/plan.hpp"
#include "net/station.hpp"

namespace tw::node {

/// The noted facts of each other node that answers within a few seconds. A type may come several times.
/// The process exits if it is told to leave meanwhile.
std::vector<TypeFacts> ask_for_facts(const net::Station& station);

/// The plan that clients are compared with. One that has no facts gets none, since nobody has compared its
/// ends.
Plan with_gains(Plan plan, std::span<const TypeFacts> noted);

}  // namespace tw::node
