#pragma once

// What every peer's driver shares: its place in the pipelines, and the work of a source and of a sink.

#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>
#include <vector>

#include "board/collector.hpp"

namespace bench {

/// Stage 0 is the sources, and stage `hops` the sinks. The pipelines are shared out among `parts`.
struct Place {
  std::string board;
  std::uint32_t hops = 1;
  std::uint32_t parts = 1;
  std::uint32_t stage = 0;
  std::uint32_t part = 0;
  std::string server;
  int copies = 1;

  [[nodiscard]] bool is_source() const { return stage == 0; }
  [[nodiscard]] bool is_sink() const { return stage == hops; }
  [[nodiscard]] std::string hop(std::uint32_t from) const {
    return "part" + std::to_string(part) + "_hop" + std::to_string(from);
  }
};

class Share {
 public:
  explicit Share(const Place& place)
      : board(place.board),
        first(board->columns * place.part / place.parts),
        end(board->columns * (place.part + 1) / place.parts) {
    collectors_.reserve(end - first);
    for (std::uint32_t column = first; column < end; ++column) collectors_.emplace_back(board, column);
  }

  /// Calls `act` with each round's number when its time has come.
  void pace(auto act) const {
    while (board.origin() == Duration{}) std::this_thread::sleep_for(std::chrono::milliseconds{5});
    for (std::uint32_t round = 0; round < board->rounds; ++round) {
      std::this_thread::sleep_until(due(round));
      act(round);
    }
  }

  void speak(std::uint32_t source, std::uint32_t round, auto send) const {
    const std::uint64_t value = value_of(board->seed, source, round);
    if (spoken(value, board->per_million)) send(sample_of(value, source, round));
  }

  void speak_all(std::uint32_t round, auto send) const {
    for (std::uint32_t source = first * board->fan_in; source < end * board->fan_in; ++source)
      speak(source, round, send);
  }

  void collect(const Sample& sample) {
    collectors_.at(sample.source / board->fan_in - first)
        .take(sample, std::chrono::steady_clock::now() - due(sample.round));
  }

  const Board board;
  const std::uint32_t first;  // Column.
  const std::uint32_t end;

 private:
  [[nodiscard]] std::chrono::steady_clock::time_point due(std::uint32_t round) const {
    return std::chrono::steady_clock::time_point{board.origin() + round * board->period};
  }

  std::vector<Collector> collectors_;
};

inline void say_ready() { std::cout << "ready\n" << std::flush; }

/// A driver runs until the harness kills it, so that its library can still resend.
[[noreturn]] inline void linger() {
  while (true) std::this_thread::sleep_for(std::chrono::hours{1});
}

inline int drive(int count, char** arguments, void (*run)(const Place&)) try {
  Place place;
  CLI::App app{"One process of a peer's pipelines. ./dev bench peers starts it."};
  app.add_option("board", place.board)->required();
  app.add_option("--hops", place.hops)->check(CLI::PositiveNumber);
  app.add_option("--parts", place.parts)->check(CLI::PositiveNumber);
  app.add_option("--stage", place.stage);
  app.add_option("--part", place.part);
  app.add_option("--server", place.server);
  app.add_option("--copies", place.copies);
  CLI11_PARSE(app, count, arguments);
  run(place);
  return 0;
} catch (const std::exception& error) {
  std::cerr << arguments[0] << ": " << error.what() << '\n';
  return 1;
}

}  // namespace bench
