#pragma once

// Steps after a federate's last snapshot are made again only by the code that the log names, or that the
// operator says it was. Equal outputs would not prove equal states. Both functions throw Error.

#include "change/files.hpp"

namespace tw::change {

/// With the code that any of the folders keeps, or `present` where it has the same fingerprint.
std::vector<Export> read_folders(const std::vector<folder::FolderView>& folders, const abi::Catalog& present,
                                 bool running);

/// With `old_modules` for the rest. They run in a process of their own, since the loader would give their
/// libraries to a later module that asks for the same names. Call it before loading any module.
std::vector<Export> read_folders(const std::vector<folder::FolderView>& folders,
                                 const std::vector<std::filesystem::path>& old_modules, bool running);

}  // namespace tw::change
