#pragma once

#include <tagwarden/sink.hpp>

#include "board/board.hpp"

namespace bench {

/// What every shape's sink has: its column of the run's scoreboard.
struct Judge : tw::Sink {
  struct Params {
    std::string board;
  };

  void open(const Params& params, const tw::Self& self) {
    // One mapping for all the sinks of a node, which only ever runs one federation.
    static const Board shared{params.board};
    board = &shared;
    column = self.index;
  }

  /// Whether it is the answer of this round, at that round's tag.
  template <class T>
  [[nodiscard]] bool in_round(const tw::Delivery<T>& got, std::uint32_t microstep = 0) const {
    return got.tag == tw::Tag{got->round * (*board)->period, microstep} && !got.tardy;
  }

  template <class T>
  void record(const tw::Delivery<T>& got, bool right, bool blind = false) const {
    board->record(column, got->round, {got.tag.time, got.lag, right, blind});
  }

  const Board* board = nullptr;
  std::uint32_t column = 0;
};

}  // namespace bench
