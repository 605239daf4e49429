#pragma once

// The simulated terminal that the sensors look at. Everything is a function of the seed and the time, in
// whole numbers, so every host sees the same world whatever the faults.

#include <cstdint>
#include <cstdlib>

#include "messages.hpp"

namespace port {

/// Well-scattered bits from two numbers: one step of the SplitMix64 generator.
constexpr std::uint64_t mix(std::uint64_t key, std::uint64_t counter) {
  std::uint64_t bits = key + (counter + 1) * 0x9e3779b97f4a7c15;
  bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31U);
}

/// Measurement noise from -8 to 7, out of the nth four bits.
constexpr std::int32_t jitter(std::uint64_t bits, unsigned nth) {
  return static_cast<std::int32_t>((bits >> (4 * nth)) & 15U) - 8;
}

/// Between the middles of two neighbours' stretches of lane, less a machine's length.
inline constexpr std::int32_t spacing = 14'000;

struct Motion {
  std::int32_t offset;
  std::int32_t speed;
};

/// A machine shuttles up and down its stretch of lane at its own pace, so the gap to its neighbour opens and
/// closes. Every fifth is a crane, which is slower and travels less.
struct Shuttle {
  std::uint64_t key = 0;  // Of all that is random about the machine.
  std::int32_t reach = 0;
  std::uint32_t pace = 0;  // In 2^-32 of a round trip for each 1,024 ns.

  static constexpr Shuttle of(std::uint64_t seed, std::uint32_t machine) {
    const std::uint64_t key = mix(seed, machine);
    const bool crane = machine % 5 == 4;
    return {key, static_cast<std::int32_t>((crane ? 2'000 : 4'500) + key % 2'000),
            static_cast<std::uint32_t>((crane ? 100 : 200) + (key >> 16U) % 150)};
  }

  /// Each half of a round trip is a parabola: steady acceleration towards the middle.
  [[nodiscard]] constexpr Motion at(tw::Time time) const {
    const auto turn = static_cast<std::uint32_t>((time.count() >> 10U) * pace + (key >> 32U));
    const std::int64_t half = (turn >> 15U) & 0xffffU;
    const std::int64_t way = (turn >> 31U) == 0 ? reach : -reach;
    return {static_cast<std::int32_t>((way * half * (0x10000 - half)) >> 30U),
            static_cast<std::int32_t>((way * (0x8000 - half) * pace * 976'562) >> 44U)};
  }
};

/// What a sensor at the front of a machine faces.
struct View {
  Shuttle own;
  Shuttle ahead;

  /// The gap, and how fast it closes.
  [[nodiscard]] constexpr Motion gap_at(tw::Time time) const {
    const Motion mine = own.at(time);
    const Motion theirs = ahead.at(time);
    return {spacing + theirs.offset - mine.offset, mine.speed - theirs.speed};
  }
};

}  // namespace port
