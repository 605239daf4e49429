#pragma once

#include "simulate/simulation.hpp"

namespace tw::simulate {

/// A message counts once for each reader, and once if it has none.
std::uint64_t messages_so_far(const Simulation& simulation);

/// A line for each of the first few inputs that have timed out or had tardy messages.
std::vector<std::string> late_inputs(const Simulation& simulation);

/// For a run that could not finish: who waits, and for which ports.
std::string describe_waits(const Simulation& simulation);

}  // namespace tw::simulate
