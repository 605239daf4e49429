#pragma once

#include "simulation/outcome.hpp"

namespace tw::simulation {

/// The names that `run_load` takes.
std::vector<std::string> troubles();

/// Draws a port from the seed, and runs it in calm and then through that trouble, on hosts that charge for
/// their work. If `narrated`, it prints how each quarter of a second went.
Outcome run_load(const std::string& trouble, std::uint64_t seed, bool narrated);

}  // namespace tw::simulation
