#pragma once

namespace tw::module {

/// Replaces the pages that a shared object maps from its file with copies at the same addresses, so that
/// writing over the file cannot change them. The loader keeps the object's name and $ORIGIN. No other thread
/// may use the object meanwhile. Returns false, with errno set, if it could not.
[[nodiscard]] bool detach_from_file(const void* address_in_object);

}  // namespace tw::module
