#pragma once

// What an older folder says of the names in its generation. A file that is missing or damaged says nothing.

#include <filesystem>

#include "base/facts.hpp"
#include "folder/data_folder.hpp"

namespace tw::folder {

/// The claims that the node knew to be committed, under formats 4 and 5.
std::vector<TypeFacts> load_claims(const std::filesystem::path& folder, const Identity& identity);

/// Those of all the code that the node started with under format 3, which logged none.
std::vector<TypeFacts> format_3_names(const std::filesystem::path& folder, const Identity& identity);

}  // namespace tw::folder
