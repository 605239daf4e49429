#pragma once

// The end of a pipeline, in any system: it has a round's answer once it has heard every source that spoke.

#include <map>

#include "board/board.hpp"
#include "board/traffic.hpp"

namespace bench {

class Collector {
 public:
  Collector(const Board& board, std::uint32_t column) : board_(&board), column_(column) {
    if (board->per_million == 1'000'000) return;
    for (std::uint32_t round = 0; round < board->rounds; ++round) {
      if (owed_in(round).heard == 0) board.waive(column, round);
    }
  }

  void take(const Sample& sample, Duration lag) {
    const Board& board = *board_;
    const auto judge = [&](Sum left) {
      const bool right = left.heard == 0 && left.value == 0 && intact(sample);
      board.record(column_, sample.round, {sample.round * board->period, left.worst, right});
    };
    auto open = open_.find(sample.round);
    Sum left = open == open_.end() ? owed_in(sample.round) : open->second;
    left.heard -= sample.heard;
    left.value -= sample.value;
    left.worst = std::max(left.worst, lag);
    if (left.heard > 0 && intact(sample)) {
      open_.insert_or_assign(open, sample.round, left);
      return;
    }
    if (open != open_.end()) open_.erase(open);
    judge(left);
  }

 private:
  struct Sum {
    std::int64_t heard = 0;
    std::uint64_t value = 0;
    Duration worst = Duration::min();  // Of the lags of its parts.
  };

  [[nodiscard]] Sum owed_in(std::uint32_t round) const {
    const Board& board = *board_;
    Sum sum;
    for (std::uint32_t source = column_ * board->fan_in; source < (column_ + 1) * board->fan_in; ++source) {
      const std::uint64_t value = value_of(board->seed, source, round);
      if (spoken(value, board->per_million)) sum = {sum.heard + 1, sum.value + value};
    }
    return sum;
  }

  const Board* board_;
  std::uint32_t column_;
  std::map<std::uint32_t, Sum> open_;  // What is still to come in the rounds that have begun.
};

}  // namespace bench
