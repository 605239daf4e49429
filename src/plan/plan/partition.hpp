#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace tw::plan {

/// An undirected edge. Ties between the same two vertices add up, and one from a vertex to itself is ignored.
struct Tie {
  std::uint32_t a = 0;
  std::uint32_t b = 0;
  double weight = 0;
};

/// Cuts the vertices into parts of about equal weight with light ties between them, and returns each one's
/// part. With few vertices some parts stay empty.
std::vector<std::uint32_t> partition(std::span<const double> weights, std::span<const Tie> ties,
                                     std::uint32_t parts);

/// Cuts each group of vertices by itself, into its number of `parts`, and returns each vertex's part within
/// its group. A vertex may be in the group `none`.
std::vector<std::uint32_t> partition_each(std::span<const double> weights, std::span<const Tie> ties,
                                          std::span<const std::uint32_t> group_of,
                                          std::span<const std::uint32_t> parts);

}  // namespace tw::plan
