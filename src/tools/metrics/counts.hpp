#pragma once

// Arithmetic on counts.

#include <algorithm>
#include <numeric>
#include <optional>

#include "protocol/counts.hpp"

namespace tw::metrics {

using protocol::BudgetCounts;
using protocol::ClassCounts;
using protocol::Counts;

template <std::size_t size>
std::uint64_t total(const std::array<std::uint64_t, size>& counts) {
  return std::reduce(counts.begin(), counts.end());
}

/// The row with that id, which is inserted in its place if there is none.
template <class Row>
Row& row(std::vector<Row>& rows, std::uint32_t id) {
  const auto place = std::ranges::lower_bound(rows, id, {}, &Row::id);
  return place != rows.end() && place->id == id ? *place : *rows.insert(place, Row{.id = id});
}

void add(Counts& sum, const Counts& more);
/// Of two readings of one shard.
void keep_greater(Counts& kept, const Counts& other);
/// `earlier` is of the same shard.
void subtract(Counts& later, const Counts& earlier);

/// The lag that this share of the releases kept within, interpolated in its bucket. None without releases.
std::optional<Duration> quantile(const BudgetCounts& counts, double share);

}  // namespace tw::metrics
