#pragma once

#include <tagwarden/sink.hpp>

#include "board/board.hpp"
#include "board/traffic.hpp"

namespace bench {

/// The offset of the timer of a bank's member, when phases are spread over this long.
constexpr Duration phase_of(std::uint64_t seed, std::uint32_t index, Duration spread) {
  return spread == Duration{} ? spread : Duration{mix(~seed, index) % spread.count()};
}

/// What every shape's sink has: its column of the run's scoreboard.
struct Judge : tw::Sink {
  struct Params {
    std::string board;
    Duration spread{};
  };

  void open(const Params& params, const tw::Self& self) {
    // One mapping for all the sinks of a node, which only ever runs one federation.
    static const Board shared{params.board};
    board = &shared;
    column = self.index;
    spread = params.spread;
  }

  [[nodiscard]] Duration phase(std::uint32_t timer) const { return phase_of((*board)->seed, timer, spread); }

  /// Whether it is the answer of this round, at that round's tag for the timer of that index.
  template <class T>
  [[nodiscard]] bool in_round(const tw::Delivery<T>& got, std::uint32_t timer,
                              std::uint32_t microstep = 0) const {
    return got.tag == tw::Tag{got->round * (*board)->period + phase(timer), microstep} && !got.tardy;
  }

  template <class T>
  void record(const tw::Delivery<T>& got, bool right, bool blind = false) const {
    board->record(column, got->round, {got.tag.time, got.lag, right, blind});
  }

  const Board* board = nullptr;
  std::uint32_t column = 0;
  Duration spread{};
};

}  // namespace bench
