#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>
#include <stdexcept>

namespace tw {

/// A failure that the user can act on. The text names the cause.
struct Error : std::runtime_error {
  template <class... Arguments>
  explicit Error(fmt::format_string<Arguments...> text, Arguments&&... arguments)
      : std::runtime_error(fmt::format(text, std::forward<Arguments>(arguments)...)) {}
};

/// Stops the process when our own logic is broken: going on could give a wrong answer.
inline void invariant(bool holds, const char* what) {
  if (holds) [[likely]]
    return;
  std::fprintf(stderr, "tagwarden: broken invariant: %s\n", what);
  std::abort();
}

}  // namespace tw
