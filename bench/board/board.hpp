#pragma once

// The scoreboard: a file that the sinks of a run share, with one cell for each answer that is owed. It
// outlives a killed process, and the same code times and counts for every system under test.

#include <algorithm>
#include <atomic>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>
#include <chrono>
#include <cstdint>
#include <stdexcept>
#include <string>

namespace bench {

using Duration = std::chrono::nanoseconds;

/// The start of the file, which harness/board.py writes. A row of cells for each round follows.
struct Header {
  std::uint64_t seed;
  std::uint32_t columns;  // One for each sink.
  std::uint32_t rounds;
  std::uint32_t fan_in;       // Sources for each sink.
  std::uint32_t per_million;  // Of a source's rounds have data.
  Duration period;
  Duration warm_up;  // Earlier answers are checked but not timed.
  Duration end;      // Of the run. An answer at this time is not owed.
  Duration within;
  std::int64_t origin_ns;  // For peers: round 0 on the monotonic clock, or zero until all are ready.
};

/// One of the marks below, or a lag and whether the answer was blind.
using Cell = std::uint16_t;

namespace cell {

inline constexpr Cell missing = 0;
inline constexpr Cell wrong = 1;
inline constexpr Cell not_owed = 2;
inline constexpr Cell untimed = 3;
inline constexpr Cell first_lag = 4;
inline constexpr Cell blind = 0x8000;

inline constexpr Duration fine_grain = std::chrono::microseconds{10};
inline constexpr Duration coarse_grain = std::chrono::milliseconds{5};
inline constexpr std::int64_t fine_steps = 20'000;

/// Rounded up, to 10 us through 200 ms and to 5 ms from there to a minute.
constexpr Cell of_lag(Duration lag) {
  const Duration beyond = lag - fine_steps * fine_grain;
  const std::int64_t steps = beyond > Duration{}
                                 ? fine_steps + (beyond + coarse_grain - Duration{1}) / coarse_grain
                                 : (lag + fine_grain - Duration{1}) / fine_grain;
  return static_cast<Cell>(std::clamp<std::int64_t>(first_lag + steps, first_lag, blind - 1));
}

constexpr Duration lag_of(Cell cell) {
  const std::int64_t steps = cell % blind - first_lag;
  return std::min(steps, fine_steps) * fine_grain +
         std::max<std::int64_t>(steps - fine_steps, 0) * coarse_grain;
}

}  // namespace cell

class Board {
 public:
  explicit Board(const std::string& path)
      : region_(boost::interprocess::file_mapping{path.c_str(), boost::interprocess::read_write},
                boost::interprocess::read_write),
        header_(static_cast<Header*>(region_.get_address())),
        cells_(reinterpret_cast<Cell*>(header_ + 1)) {
    if (region_.get_size() < sizeof(Header) ||
        region_.get_size() != sizeof(Header) + sizeof(Cell) * header_->columns * header_->rounds)
      throw std::runtime_error(path + " is not a scoreboard");
  }

  const Header* operator->() const { return header_; }
  [[nodiscard]] Duration origin() const { return Duration{std::atomic_ref{header_->origin_ns}.load()}; }
  [[nodiscard]] Cell get(std::uint32_t column, std::uint32_t round) const {
    return at(column, round).load(std::memory_order_relaxed);
  }

  struct Answer {
    Duration due{};
    Duration lag{};
    bool right = false;
    bool blind = false;
  };

  /// An answer may come again after a crash. The first keeps its lag, and a wrong one is never forgotten.
  void record(std::uint32_t column, std::uint32_t round, Answer answer) const {
    if (!answer.right) return set(column, std::min(round, header_->rounds - 1), cell::wrong);
    if (round >= header_->rounds || get(column, round) != cell::missing) return;
    set(column, round,
        answer.due < header_->warm_up ? cell::untimed
                                      : cell::of_lag(answer.lag) | (answer.blind ? cell::blind : 0));
  }

  void waive(std::uint32_t column, std::uint32_t round) const {
    if (get(column, round) == cell::missing) set(column, round, cell::not_owed);
  }

 private:
  [[nodiscard]] std::atomic_ref<Cell> at(std::uint32_t column, std::uint32_t round) const {
    if (column >= header_->columns) throw std::out_of_range("the scoreboard has no such column");
    return std::atomic_ref{cells_[std::size_t{round} * header_->columns + column]};
  }
  void set(std::uint32_t column, std::uint32_t round, Cell value) const {
    at(column, round).store(value, std::memory_order_relaxed);
  }

  boost::interprocess::mapped_region region_;
  Header* header_;
  Cell* cells_;
};

}  // namespace bench
