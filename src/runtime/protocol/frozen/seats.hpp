#pragma once

// What the holder of a seat says besides. Its ticks are in seat_frames.hpp.

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "tagwarden/client_seat.hpp"

namespace tw::protocol {

/// Within an open session, which alone may then publish to the seat. The answer is SeatTaken.
struct TakeSeat {
  std::string pool;
  std::string holder;
  /// From a publisher that replays: when the holder's last tenure there that it has signed off began. If its
  /// session has signed off a later one, it is told of that one, and none begins.
  std::optional<Time> replayed_through;
  /// And when the last that it has been given began. Its session may have used a later one, and lost it.
  Time given_through = Time::min();
};

struct SeatTaken {
  std::optional<Seat> seat;
  std::string refusal;  // If there is none.
  bool is_full = false;
  std::vector<std::uint32_t> tagged_ports;  // Those of its ports that the client tags.
};

/// Asks in which of the shard's pools that holder has a seat. The answer waits for a commit.
struct FindSeats {
  std::string holder;
};

struct SeatsFound {
  std::vector<std::string> pools;
};

/// What a roamer got of one seat's commands. Only it knows when they arrived.
struct CommandCounts {
  std::uint64_t fresh = 0;
  std::uint64_t late = 0;
  std::uint64_t missing = 0;
  Duration worst_age{};
  bool is_stopped = false;  // Its fail-safe is on.

  void add(const CommandCounts& more) {
    fresh += more.fresh;
    late += more.late;
    missing += more.missing;
    worst_age = std::max(worst_age, more.worst_age);
    is_stopped = is_stopped || more.is_stopped;
  }
};

/// From a seat's holder, a few times a second, within its open session. There is no answer.
struct TellCommands {
  CommandCounts since_last;
};

}  // namespace tw::protocol
