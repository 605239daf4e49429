#pragma once

// What a fleet's seeds add to a random federation.

#include "model/plan.hpp"
#include "random_federation/dice.hpp"

namespace tw::simulation {

/// Adds ingress ports, which take over some of the connections with their messages or their presence.
void add_fleet(Federation& federation, random_federation::Dice& dice);

/// Makes a pool of new ports and some of the federates, once those have their other settings.
void add_pool(Federation& federation, random_federation::Dice& dice);

/// Both kinds of presence must be safe, whoever reads them.
void vary_presence(Plan& plan, random_federation::Dice& dice);

}  // namespace tw::simulation
