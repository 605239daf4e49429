#pragma once

#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <vector>

#include "board/board.hpp"

namespace bench {

/// The figures of a run, under the keys that a budget has in the report of `tagwarden up`, and `wrong`.
inline nlohmann::ordered_json score(const Board& board) {
  std::vector<std::uint64_t> counts(std::size_t{1} << 16U);
  std::vector<std::uint32_t> misses(board->columns);
  std::uint32_t most_misses = 0;
  const Cell last_on_time = cell::of_lag(board->within);
  for (std::uint32_t round = 0; round < board->rounds; ++round) {
    for (std::uint32_t column = 0; column < board->columns; ++column) {
      const Cell found = board.get(column, round);
      ++counts[found];
      misses[column] = found <= cell::wrong || found % cell::blind > last_on_time ? misses[column] + 1 : 0;
      most_misses = std::max(most_misses, misses[column]);
    }
  }

  const auto total = [&](std::size_t from, std::size_t until) {
    return std::reduce(counts.data() + from, counts.data() + until);
  };
  const std::uint64_t informed = total(cell::first_lag, cell::blind);
  for (Cell lag = cell::first_lag; lag < cell::blind; ++lag) counts[lag] += counts[lag | cell::blind];
  const std::uint64_t timed = total(cell::first_lag, cell::blind);
  const auto milliseconds = [](Duration lag) {
    return std::chrono::duration<double, std::milli>{lag}.count();
  };
  const auto quantile = [&](double share) -> nlohmann::ordered_json {
    if (timed == 0) return nullptr;
    const auto rank = static_cast<std::uint64_t>(std::ceil(share * static_cast<double>(timed)));
    Cell lag = cell::first_lag;
    for (std::uint64_t seen = counts[lag]; seen < rank;) seen += counts[++lag];
    return milliseconds(cell::lag_of(lag));
  };
  return {{"within_ms", milliseconds(board->within)},
          {"owed", timed + counts[cell::missing] + counts[cell::wrong]},
          {"on_time", total(cell::first_lag, last_on_time + 1U)},
          {"informed", informed},
          {"missing", counts[cell::missing]},
          {"wrong", counts[cell::wrong]},
          {"p50_ms", quantile(0.5)},
          {"p99_ms", quantile(0.99)},
          {"p999_ms", quantile(0.999)},
          {"max_ms", quantile(1)},
          {"longest_gap_ms", milliseconds(most_misses * board->period)}};
}

}  // namespace bench
