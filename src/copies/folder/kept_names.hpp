#pragma once

// What a node's folder says of the names in its generation. A file that is missing or damaged says nothing.

#include <filesystem>

#include "base/facts.hpp"
#include "folder/data_folder.hpp"

namespace tw::folder {

/// The claims that the node knows to be committed, so that it need not ask again.
std::vector<TypeFacts> load_claims(const std::filesystem::path& folder, const Identity& identity);
/// Throws Error.
void store_claims(const DataFolder& folder, const std::vector<TypeFacts>& claims);

/// Those of all the code that the node started with under format 3, which logged none.
std::vector<TypeFacts> format_3_names(const std::filesystem::path& folder, const Identity& identity);

}  // namespace tw::folder
