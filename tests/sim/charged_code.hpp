#pragma once

#include "sim/costs.hpp"
#include "tagwarden/abi.hpp"

namespace tw::sim {

/// The same types, whose calls are charged to a meter that outlives them.
abi::Catalog charged(const abi::Catalog& catalog, Meter& meter);

}  // namespace tw::sim
