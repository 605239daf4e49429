#pragma once

#include "tagwarden/time.hpp"

namespace tw::protocol {

/// A client that tags is silent once its progress is this old, and it has sent nothing for as long.
inline constexpr Duration silent_after = std::chrono::seconds{2};

}  // namespace tw::protocol
