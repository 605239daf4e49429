#pragma once

// The port's shape, and the datagrams that stand for its traffic.

#include <array>
#include <chrono>
#include <nlohmann/json.hpp>
#include <string>
#include <thread>
#include <vector>

namespace probe {

using Micros = std::int64_t;

inline constexpr Micros tick = 10'000;
inline constexpr Micros deadline = 40'000;
inline constexpr Micros maxwait = 25'000;
inline constexpr Micros turn = 1'000;   // A thread sleeps between its turns.
inline constexpr Micros cycle = 2'000;  // Between two entries of a log.
inline constexpr Micros warm_up = 2'000'000;
inline constexpr Micros overtime = 500'000;  // For the last commands to come.
inline constexpr std::size_t logged_for_a_decision = 600;

struct Zone {
  std::size_t node = 0;
  Micros phase = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Zone, node, phase)

struct Vehicle {
  std::size_t zone = 0;
  Micros phase = 0;  // Of its readings.
  Micros guard_phase = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Vehicle, zone, phase, guard_phase)

struct Input {
  std::size_t stage = 0;
  Micros after = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Input, stage, after)

/// Federates of the reference port that wait for the same senders.
struct Stage {
  std::size_t node = 0;
  Micros period = 0;
  Micros maxwait = 0;
  std::vector<Input> inputs;
  std::size_t logged = 0;      // Bytes, for each tick.
  std::int64_t decisions = 0;  // Likewise.
  std::string budget;          // Begins the names of their counts.
  Micros within = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Stage, node, period, maxwait, inputs, logged, decisions, budget, within)

/// It has either a fleet, with zones and vehicles, or stages.
struct Shape {
  std::vector<std::string> nodes;  // Their hosts.
  std::vector<std::string> fleet;
  std::vector<Zone> zones;
  std::vector<Vehicle> vehicles;
  std::vector<Stage> stages;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Shape, nodes, fleet, zones, vehicles, stages)

/// Its times count from an origin on the hosts' clocks.
struct Run {
  std::chrono::system_clock::time_point origin;
  Micros end = 0;

  [[nodiscard]] Micros now() const {
    return (std::chrono::system_clock::now() - origin) / std::chrono::microseconds{1};
  }
  [[nodiscard]] bool measures(std::int64_t number) const {
    return number >= warm_up / tick && number < end / tick;
  }
  /// Calls `take_turn` with the time, from the origin until the last commands have had time to come.
  void take_turns(auto take_turn) const {
    for (Micros next = 0; next < end + overtime;) {
      std::this_thread::sleep_until(origin + std::chrono::microseconds{next});
      const Micros woke = now();
      take_turn(woke);
      next = woke + turn;
    }
  }
};

/// As large as a tick's readings with the two before them, so a later one makes up for its loss.
struct Readings {
  std::size_t vehicle = 0;
  std::int64_t number = 0;
  std::array<char, 704> filler{};
};

struct Command {
  std::int64_t number = -1;
  bool is_informed = false;
};

/// The latest, and the three before it.
struct Commands {
  std::array<Command, 4> latest{};
  std::array<char, 64> filler{};
};

}  // namespace probe
