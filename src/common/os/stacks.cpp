#include "os/stacks.hpp"

#include <pthread.h>

#include <algorithm>

namespace tw::os {
namespace {

constexpr std::size_t least_stack_bytes = std::size_t{8} << 20U;
constexpr std::size_t guard_bytes = std::size_t{128} << 20U;  // Twice the largest state. It takes no memory.

}  // namespace

void guard_thread_stacks() {
  pthread_attr_t settings;
  ::pthread_getattr_default_np(&settings);
  std::size_t stack_bytes = 0;
  ::pthread_attr_getstacksize(&settings, &stack_bytes);
  ::pthread_attr_setstacksize(&settings, std::max(stack_bytes, least_stack_bytes));
  ::pthread_attr_setguardsize(&settings, guard_bytes);
  ::pthread_setattr_default_np(&settings);
  ::pthread_attr_destroy(&settings);
}

}  // namespace tw::os
