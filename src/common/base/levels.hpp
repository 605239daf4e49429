#pragma once

// One number, the level, covers the stored formats, the frames between nodes and what a replay does. A
// release runs at its own level and at the one before, so nodes can be upgraded one at a time.

#include <cstdint>
#include <string>

namespace tw {

/// That of a log which names none. No earlier format could be left without a stop.
inline constexpr std::uint32_t first_level = 6;

struct Levels {
  std::uint32_t lowest = first_level;
  std::uint32_t highest = first_level;
  friend bool operator==(Levels, Levels) = default;

  [[nodiscard]] bool has(std::uint32_t level) const { return lowest <= level && level <= highest; }
  [[nodiscard]] bool meets(Levels other) const { return lowest <= other.highest && other.lowest <= highest; }
  /// "level 6", or "levels 6 to 7".
  [[nodiscard]] std::string text() const;
};

/// A version of Tagwarden itself.
struct Build {
  std::string version;
  Levels levels;
  friend bool operator==(const Build&, const Build&) = default;
};

const Build& own_build();

/// Those of its build that this process may still run at. It writes its files in the lowest one's format.
Levels allowed_levels();

/// Call it once the node's folder has that promise. It never lowers the level.
void allow_no_level_below(std::uint32_t level);

}  // namespace tw
