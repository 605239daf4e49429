// It fails before anybody can ask it for its types.

#include <unistd.h>

#include <cstdlib>

namespace {

[[gnu::constructor]] void fail() { ::access("exits", F_OK) == 0 ? std::exit(0) : std::abort(); }

}  // namespace
