#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "board/collector.hpp"
#include "board/score.hpp"

namespace bench {
namespace {

using namespace std::chrono_literals;

/// One sink behind two sources, for ten rounds of which the first two are the warm-up.
class BoardTest : public testing::Test {
 protected:
  static Board create() {
    const std::string path = testing::TempDir() + "board-" + std::to_string(getpid());
    const Header header{7, 1, 10, 2, 1'000'000, 10ms, 20ms, 100ms, 40ms, 0};
    std::ofstream{path}.write(reinterpret_cast<const char*>(&header), sizeof header);
    std::filesystem::resize_file(path, sizeof header + 10 * sizeof(Cell));
    Board board{path};
    std::filesystem::remove(path);
    return board;
  }

  static Sample said(std::uint32_t source, std::uint32_t round) {
    return sample_of(value_of(7, source, round), source, round);
  }

  void answer(std::uint32_t round, Duration lag) {
    collector.take(said(1, round), 0ms);
    collector.take(said(0, round), lag);
  }

  Board board = create();
  Collector collector{board, 0};
};

TEST_F(BoardTest, LateAndMissingAnswersAreMisses) {
  for (const std::uint32_t round : {0, 1}) answer(round, 1s);
  for (const std::uint32_t round : {2, 3, 4, 8, 9}) answer(round, 40ms);
  answer(5, 40ms + 1ns);
  collector.take(said(0, 6), 1ms);
  answer(7, 301ms);
  answer(2, 2s);
  EXPECT_EQ(score(board).dump(),
            R"({"within_ms":40.0,"owed":8,"on_time":5,"informed":7,"missing":1,"wrong":0,"p50_ms":40.0,)"
            R"("p99_ms":305.0,"p999_ms":305.0,"max_ms":305.0,"longest_gap_ms":30.0})");
}

TEST_F(BoardTest, AWrongAnswerCountsEvenInTheWarmUpOrIfARightOneFollows) {
  collector.take(said(0, 0), 1ms);
  collector.take(said(0, 0), 1ms);
  answer(0, 1ms);
  Sample damaged = said(0, 5);
  damaged.filler.back() ^= 1U;
  collector.take(damaged, 1ms);
  answer(5, 1ms);
  EXPECT_EQ(score(board)["wrong"], 2);
}

TEST_F(BoardTest, ABlindAnswerIsOnTimeButNotInformed) {
  board.record(0, 3, {.due = 30ms, .lag = 2ms, .right = true, .blind = true});
  EXPECT_EQ(score(board)["on_time"], 1);
  EXPECT_EQ(score(board)["informed"], 0);
}

}  // namespace
}  // namespace bench
