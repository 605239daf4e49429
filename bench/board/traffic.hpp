#pragma once

// The message that every system under test carries, and what each source says, as a function of the seed.

#include <array>
#include <cstdint>

#include "port/world.hpp"

namespace bench {

using port::mix;

struct Sample {
  std::uint64_t value = 0;
  std::uint32_t source = 0;
  std::uint32_t round = 0;
  std::uint32_t heard = 1;  // How many sources' values `value` is the sum of.
  std::uint32_t blind = 0;  // Not zero if an input timed out on the way, so that some may be left out.
  std::array<std::uint64_t, 5> filler{};
};
static_assert(sizeof(Sample) == 64);

/// The filler follows from the value, so that it can be checked, and does not compress.
constexpr Sample sample_of(std::uint64_t value, std::uint32_t source, std::uint32_t round) {
  Sample sample{value, source, round};
  for (std::uint64_t& word : sample.filler) word = value = value * 6'364'136'223'846'793'005U + 1;
  return sample;
}

constexpr bool intact(const Sample& sample) { return sample.filler == sample_of(sample.value, 0, 0).filler; }

constexpr std::uint64_t value_of(std::uint64_t seed, std::uint32_t source, std::uint32_t round) {
  return mix(seed, std::uint64_t{source} << 32U | round);
}

/// A source that has data in `per_million` of its rounds says this value only if it is one of those.
constexpr bool spoken(std::uint64_t value, std::uint32_t per_million) {
  return value % 1'000'000 < per_million;
}

}  // namespace bench
