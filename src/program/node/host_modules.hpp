#pragma once

// The modules that a node's command line names. They migrate an older folder or stand in for lost code, and
// are never run otherwise.

#include "module/declared.hpp"
#include "node/node.hpp"
#include "protocol/module_downloads.hpp"

namespace tw::node {

/// Throws Error.
std::vector<module::Declared> declared_on_host(const Options& options);

/// The modules in the folder that have that main file and those declared files. It runs none of them, so it
/// does not know a C++ module's libraries. Throws Error.
std::vector<CodeId> find_stored(const std::filesystem::path& folder, const module::Declared& declared);

/// Compares them with the folder's, and tells the log that they do not count.
std::vector<protocol::HostModule> review_host_modules(const Options& options);

}  // namespace tw::node
