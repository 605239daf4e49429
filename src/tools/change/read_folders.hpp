#pragma once

#include "change/files.hpp"

namespace tw::change {

/// A federate that has taken steps since its last snapshot makes them again. Their module may be in a folder
/// or `present`, and `old_modules` stand in for one that is not. Throws Error.
std::vector<Export> read_folders(const std::vector<folder::FolderView>& folders, const abi::Catalog& present,
                                 const std::vector<std::filesystem::path>& old_modules, bool running);

}  // namespace tw::change
