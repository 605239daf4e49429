#pragma once

#include "config/section.hpp"
#include "module/declared.hpp"

namespace tw::config {

/// The keys `module` and `files` of a federation file that lies in `folder`. Nothing if either is wrong.
std::optional<std::vector<module::Declared>> read_modules(const Section& root,
                                                          const std::filesystem::path& folder);

/// Throws Error if the modules of one node's Python devices cannot share its interpreter.
void check_python_devices(const Federation& federation, const abi::Catalog& catalog);

}  // namespace tw::config
