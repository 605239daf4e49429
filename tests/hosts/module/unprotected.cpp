// Stands for a library that was built without -fstack-clash-protection.

#include <array>

void use_large_array() {
  std::array<char, 9'600'000> points;  // NOLINT(*-member-init): filling it would touch the guard page.
  *static_cast<volatile char*>(points.data()) = 1;
}
