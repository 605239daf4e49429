#pragma once

#include "tagwarden/time.hpp"

namespace tw {

inline double in_seconds(Duration duration) { return std::chrono::duration<double>{duration}.count(); }
inline double in_ms(Duration duration) { return std::chrono::duration<double, std::milli>{duration}.count(); }

}  // namespace tw
