// Linked into the vehicles' program while it records a profile. It ends by _Exit, which would not write that.

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker and GCC name these.
extern "C" {
void __gcov_dump();
[[noreturn]] void __real__Exit(int status);

[[noreturn]] void __wrap__Exit(int status) {
  __gcov_dump();
  __real__Exit(status);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
