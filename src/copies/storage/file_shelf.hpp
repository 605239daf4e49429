#pragma once

#include <filesystem>
#include <memory>

#include "base/shelf.hpp"

namespace tw::storage {

/// A shelf in a nameless file of that directory, written by a thread of its own. What the disk has no room
/// for stays in memory. Throws Error if the file cannot be made.
std::unique_ptr<Shelf> open_shelf(const std::filesystem::path& directory);

}  // namespace tw::storage
