#pragma once

#include <filesystem>

namespace tw::module {

/// Throws Error if the shared library ends before its header says that it does. The loader would map it all
/// the same, and die on the first page that is missing. Any other flaw is left for the loader to name.
void require_whole(const std::filesystem::path& library);

}  // namespace tw::module
