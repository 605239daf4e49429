#pragma once

// Plans a federation file as the next form of a federation that has data.

#include "change/atlas.hpp"
#include "config/load.hpp"

namespace tw::change {

/// On a wide port that has a member with a key at its other end, each connection keeps its slot. One that is
/// gone leaves its slot vacant for good, and a new one gets a slot that nobody has had.
void keep_slots(const Atlas& before, Federation& federation);

/// As config::prepare, but members with keys keep their indices and slots.
config::Prepared prepare_successor(const Plan& before, const std::filesystem::path& file,
                                   const Cluster& cluster);

}  // namespace tw::change
