#pragma once

#include <filesystem>

#include "tagwarden/abi.hpp"

namespace tw::module {

inline bool is_python(const std::filesystem::path& path) { return path.extension() == ".py"; }

/// The types of the shared module or Python file at `path`, which stays loaded until the process ends,
/// whatever happens to the file. Throws Error.
abi::Catalog load(const std::filesystem::path& path);

/// The types of them all, whose names must differ.
abi::Catalog load_all(std::span<const std::filesystem::path> paths);

}  // namespace tw::module
