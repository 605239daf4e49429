#pragma once

// The modules that go from the old folders, through exports and the pack, to the new ones. Calls throw Error.

#include <set>

#include "change/files.hpp"

namespace tw::change {

/// Adds the folder's first modules, and each module that the schedules in `saved` name.
void export_modules(const folder::FolderView& folder, Export& saved);

/// Takes the modules out of the exports. Those from before format 6 get the files that the `federation` file
/// declares, as in a node's migration.
std::vector<folder::StoredModule> take_modules(std::vector<Export>& exports,
                                               const std::filesystem::path& federation,
                                               const Progress& progress);

void install_modules(const std::filesystem::path& pack, const std::string& node,
                     const std::filesystem::path& folder);

}  // namespace tw::change
