#pragma once

#include "simulation/load/decisions.hpp"
#include "tagwarden/abi.hpp"

namespace tw::simulation {

/// What the port's sinks were given.
struct Delivered {
  static constexpr Duration billing_period = std::chrono::milliseconds{100};

  Decisions decisions;
  Time last_statement = Time::min();
  std::uint64_t wrong_statements = 0;
};

/// Their sinks write to `delivered`, until the next call.
abi::Catalog port_types(Delivered& delivered);

}  // namespace tw::simulation
