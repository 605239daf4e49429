// A library that a module links.

#include <array>

[[gnu::visibility("default")]] std::array<int, 100'000> tariffs{1};
