#pragma once

// What a shard's leader knows of the clients that feed it.

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "tagwarden/time.hpp"

namespace tw::protocol {

/// A vehicle counts as the first of these that any of its posts has.
enum class Attendance : std::uint8_t { forced_off, silent, connected, parked, expired };

inline constexpr std::array attendance_names{"forced_off", "silent", "connected", "parked", "expired"};

inline const char* name_of(Attendance state) { return attendance_names.at(static_cast<std::size_t>(state)); }

/// A seat or a port of one vehicle. For one that has given up its seat, it is the pool.
struct Post {
  std::string vehicle;
  std::string pool;
  std::string name;  // Of the seat or the port.
  Attendance state = Attendance::connected;
  Duration away_for{};  // Unless it is connected.
  std::string forced_by;
  std::optional<Duration> clock_ahead;  // As its client last said.
  std::optional<Duration> command_age;  // Of the last message that it was sent.
};

/// The sum of a shard's posts.
struct FleetStanding {
  std::array<std::uint64_t, attendance_names.size()> posts{};
  Duration worst_clock{};
  Duration oldest_command{};  // Of those that are connected.
  std::vector<Post> silent;   // Those that have been so longest.
};

/// For an operator. The answer is a Fleet.
struct GetFleet {};

struct Fleet {
  std::vector<Post> posts;
};

/// Asks in which of the shard's pools that holder has a seat. The answer waits for a commit.
struct FindSeats {
  std::string holder;
};

struct SeatsFound {
  std::vector<std::string> pools;
};

/// How far the client's host is ahead of the federation's time. There is no answer.
struct TellClock {
  Duration ahead{};
};

/// Lets ports, or a holder, sign on again after a ForceOff. The answer is Readmitted.
struct Readmit {
  std::vector<std::uint32_t> federates;
  std::string holder;
};

struct Readmitted {
  std::vector<std::string> names;
};

}  // namespace tw::protocol
