#pragma once

#include <cstdint>
#include <initializer_list>
#include <random>

namespace tw::random_federation {

/// Seeded choices. The standard distributions differ between libraries, and a seed must mean the same
/// everywhere.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t bits() { return engine_(); }
  /// From 0 up to but not including `count`.
  std::uint32_t below(std::size_t count) { return static_cast<std::uint32_t>(engine_() % count); }
  bool one_in(std::size_t count) { return below(count) == 0; }
  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tw::random_federation
