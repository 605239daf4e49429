#pragma once

#include <cstddef>

namespace tw::module {

/// Replaces the pages that a shared object maps from its file with copies at the same addresses, so that
/// writing over the file cannot change them. The loader keeps the object's name and $ORIGIN. No other thread
/// may use the object meanwhile. Returns false, with errno set, if it could not.
[[nodiscard]] bool detach_from_file(const void* address_in_object);

/// The same for the libraries that have just been loaded with a module, other than the system's. Their
/// constructors have run. If the process has more than `threads_before`, those may be writing to the
/// libraries' variables, so only code and constants are copied.
[[nodiscard]] bool detach_libraries_of(const void* address_in_module, std::size_t threads_before);

std::size_t count_threads();

}  // namespace tw::module
