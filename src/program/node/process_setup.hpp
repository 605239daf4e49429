#pragma once

#include <filesystem>

#include "node/node.hpp"

namespace tw::node {

/// Sets the process's name, signals and descriptors. Call it before any thread starts.
void prepare_process(const Options& options);

/// Puts the next `bytes` of this thread's heap on huge pages, if the host has any. They are made now, since
/// that may take long.
void back_heap_with_huge_pages(std::size_t bytes);

/// Users' code may change the working folder.
Options with_absolute_paths(Options options);

/// Keys that were given by their whole path are looked for there, whichever folder has been put in its place.
void follow_folders(const Options& as_typed);

}  // namespace tw::node
