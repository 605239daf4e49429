#pragma once

#include <filesystem>

#include "tagwarden/abi.hpp"

namespace tw::module {

/// The types of the shared module at `path`, which stays loaded until the process ends. Throws Error.
abi::Catalog load(const std::filesystem::path& path);

}  // namespace tw::module
