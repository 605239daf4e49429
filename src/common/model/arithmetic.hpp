#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

namespace tw {

/// How a process computes, as far as that can change what its federates write.
struct Arithmetic {
  struct Trait {
    std::string name;  // "the floating-point mode", or a function of the C library that its code calls.
    std::uint32_t digest = 0;
  };

  std::string host;  // "glibc 2.36 on x86_64"
  std::vector<Trait> traits;

  /// The names of the traits that both have, and that differ.
  [[nodiscard]] std::vector<std::string> differences_from(const Arithmetic& other) const {
    std::vector<std::string> names;
    for (const Trait& trait : traits) {
      const auto theirs = std::ranges::find(other.traits, trait.name, &Trait::name);
      if (theirs != other.traits.end() && theirs->digest != trait.digest) names.push_back(trait.name);
    }
    return names;
  }
};

}  // namespace tw
