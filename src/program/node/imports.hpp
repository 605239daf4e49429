#pragma once

#include <filesystem>
#include <set>
#include <string>

namespace tw::node {

/// The symbols that the modules in a node's folder, and the libraries that come with them, take from
/// elsewhere. It runs no module. Python counts as calling all that its `math` does.
std::set<std::string> imported_symbols(const std::filesystem::path& folder, bool runs_python);

}  // namespace tw::node
