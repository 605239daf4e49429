#pragma once

#include "node/node.hpp"
#include "trust/credentials.hpp"

namespace tw::node {

/// The file with this node's key and certificate. Empty if it is to run without.
std::filesystem::path identity_of(const Options& options);

/// Null if it is to run without. Throws Error.
std::shared_ptr<trust::Credentials> load_credentials(const Options& options);

}  // namespace tw::node
