#pragma once

#include <span>

#include "module/source.hpp"

namespace tw::module {

/// Loads a kept module and its libraries from memory, beside the later versions of them that the process has
/// `loaded`. Returns its handle. Throws Error.
void* open_beside(const Source& kept, std::span<const Source* const> loaded);

}  // namespace tw::module
