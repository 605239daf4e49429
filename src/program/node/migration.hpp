#pragma once

// A folder of format 5 or earlier has no list of modules, since its node took code from its host.

#include "folder/data_folder.hpp"
#include "node/node.hpp"

namespace tw::node {

/// Gives such a folder the modules that it lacks, from the files in `options`, and then its list. It may be
/// cut short and repeated. It does nothing to any other folder. Throws Error.
void migrate(const folder::DataFolder& folder, const Options& options,
             const std::function<void(const std::string&)>& warn);

}  // namespace tw::node
