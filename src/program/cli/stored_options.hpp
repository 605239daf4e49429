#pragma once

// What the commands that read a stored history have in common.

#include <CLI/App.hpp>
#include <filesystem>
#include <string>
#include <vector>

#include "model/plan.hpp"

namespace tw::cli {

void add_folders(CLI::App& command, std::vector<std::filesystem::path>& folders);
void add_federates(CLI::App& command, std::vector<std::string>& patterns);

/// A flag for each FederateId. No pattern at all chooses every federate. Throws Error.
std::vector<bool> choose_federates(const Plan& plan, const std::vector<std::string>& patterns);

}  // namespace tw::cli
