#pragma once

#include "module/source.hpp"

namespace tw::module {

/// Loads a kept module and its libraries from memory, beside any other versions of them. Kept modules share a
/// library only if it and all that it needs are the same. Returns its handle. Throws Error.
void* open_beside(const Source& kept);

}  // namespace tw::module
