// Preloaded, it makes this host look like one whose C library rounds a little differently.

#include <cmath>

extern "C" double sin(double x) noexcept { return static_cast<double>(sinl(x)); }
