#pragma once

#include <string>

#include "protocol/directory.hpp"

namespace tw::node {

/// What `tagwarden --levels` prints. An earlier release reads it, so it never changes.
std::string describe_own_build();

/// Runs the installed program to ask it, which also shows that it can run. Throws Error.
protocol::Installed examine_installed();

}  // namespace tw::node
