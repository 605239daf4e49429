#include "base/levels.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>

#include "base/format_version.hpp"

namespace tw {
namespace {

std::atomic<std::uint32_t> promised_level = 0;

}  // namespace

std::string Levels::text() const {
  return lowest == highest ? fmt::format("level {}", lowest)
                           : fmt::format("levels {} to {}", lowest, highest);
}

// It is weak so that tests can link a stand-in for the next release.
[[gnu::weak]] const Build& own_build() {
  // Threads may still write files while the process exits, so it is never destroyed.
  static const auto* const build =
      new Build{TAGWARDEN_VERSION, {std::max(first_level, format_version - 1), format_version}};
  return *build;
}

Levels allowed_levels() {
  const Levels own = own_build().levels;
  return {std::max(own.lowest, promised_level.load()), own.highest};
}

void allow_no_level_below(std::uint32_t level) {
  std::uint32_t before = promised_level;
  while (before < level && !promised_level.compare_exchange_weak(before, level)) continue;
}

}  // namespace tw
