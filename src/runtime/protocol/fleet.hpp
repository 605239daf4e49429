#pragma once

// What a shard's leader knows of the clients that feed it.

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <vector>

#include "protocol/frozen/publishing.hpp"
#include "protocol/frozen/seats.hpp"
#include "tagwarden/time.hpp"

namespace tw::protocol {

/// A vehicle counts as the first of these that any of its posts has.
enum class Attendance : std::uint8_t { forced_off, refused, silent, connected, parked, expired };

inline constexpr std::array attendance_names{"forced_off", "refused", "silent",
                                             "connected",  "parked",  "expired"};

inline const char* name_of(Attendance state) { return attendance_names.at(static_cast<std::size_t>(state)); }

/// Where a command spent the time from its tag until its vehicle had it.
struct Stages {
  Duration uplink{};  // Until the vehicle's own readings had come.
  Duration wait{};    // For other inputs and for its thread, until its entry was sealed.
  Duration commit{};  // Until the leader sent it.
  Duration downlink{};
};

/// A seat or a port of one vehicle. For one that has given up its seat, it is the pool.
struct Post {
  std::string vehicle;
  std::string pool;
  std::string name;  // Of the seat or the port.
  Attendance state = Attendance::connected;
  Duration away_for{};  // Unless it is connected.
  std::string forced_by;
  std::optional<Duration> clock_ahead;     // As its client last said.
  std::optional<Duration> command_age;     // Of the last message that it was sent.
  std::optional<CommandCounts> commands;   // As a roamer has reported in the last two seconds.
  std::optional<Stages> slowest;           // Of those commands.
  std::string refusal{};                   // If it is refused.
  std::optional<ClientVersion> version{};  // Of its client, while it has one.
};

/// The sum of a shard's posts.
struct FleetStanding {
  std::array<std::uint64_t, attendance_names.size()> posts{};
  Duration worst_clock{};
  Duration oldest_command{};  // Of those that are connected.
  std::vector<Post> silent;   // Those that have been so longest.
  CommandCounts commands;     // Of the connected ones that report.
  std::uint64_t stopped = 0;  // How many of those have their fail-safe on,
  std::vector<Post> starved;  // and the few that have missed the most commands.
};

/// For an operator. The answer is a Fleet.
struct GetFleet {
  std::vector<std::uint32_t> channels{};  // It also asks who subscribes to these.
};

struct Reader {
  std::string name;  // Of its seat's holder, its durable subscriber or its certificate. It may have none.
  std::string output;
};

struct Fleet {
  std::vector<Post> posts;
  std::vector<Reader> readers{};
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
