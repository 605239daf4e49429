#pragma once

#include "simulation/chronicle.hpp"

namespace tw::simulation {

/// Prices every call of a federate's or a sink's code, on any copy, by the tags that `apply` gave. Billing
/// has exactly the release of its tag, and unconfirmed code runs only outside billing and within its trial.
/// Only billing is ever asked to hold.
void check_releases(World& world, const std::vector<History>& histories);

}  // namespace tw::simulation
