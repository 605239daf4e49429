#pragma once

#include <set>
#include <string>

namespace tw::node {

/// The symbols that the modules loaded so far, and the libraries that came with them, take from elsewhere.
std::set<std::string> imported_symbols();

}  // namespace tw::node
