#pragma once

#include <functional>
#include <string_view>

#include "tagwarden/bytes.hpp"

namespace tw::os {

/// Does the work in a fork of this process, and returns its result. Throws Error, naming `what`, if it throws
/// or crashes.
Bytes run_in_child(std::string_view what, const std::function<Bytes()>& work);

}  // namespace tw::os
