#pragma once

// No log of format 5 or earlier names the code of a sink or a device. If the hosts have been given the next
// release, those must not take it while the federates beside them keep their own.

#include "folder/data_folder.hpp"

namespace tw::node {

/// The types of the latest modules that an older folder's logs give its federates.
abi::Catalog logged_types(const folder::FolderView& folder);

/// The types of the modules that its node was started with in this generation, the latest first.
abi::Catalog types_last_started_with(const folder::FolderView& folder);

}  // namespace tw::node
