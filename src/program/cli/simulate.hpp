#pragma once

#include "cli/command.hpp"

namespace tw::cli {

void add_simulate(CLI::App& app);

}  // namespace tw::cli
