#pragma once

// Where one simulated machine goes, and when. The driver sends it as JSON.

#include <filesystem>
#include <nlohmann/json.hpp>
#include <tagwarden/time.hpp>

template <>
struct nlohmann::adl_serializer<tw::Duration> {
  static void to_json(json& text, tw::Duration duration) { text = duration.count(); }
  static void from_json(const json& text, tw::Duration& duration) {
    duration = tw::Duration{text.get<std::int64_t>()};
  }
};

namespace port {

/// Something that begins at `first`, and again after each `period`.
struct Recurring {
  tw::Time first{};
  tw::Duration period{};
  tw::Duration length{};

  [[nodiscard]] std::int64_t begun_by(tw::Time time) const {
    return time < first ? 0 : (time - first) / period + 1;
  }
  [[nodiscard]] bool is_on(tw::Time time) const { return time >= first && (time - first) % period < length; }
};

/// A rehearsed fault. Its times count from the start of the run.
struct Spell {
  std::string part;  // "lidar", "radar", "pose" or "move", which is late; or "radio", which is cut.
  tw::Duration from{};
  tw::Duration until{};
  tw::Duration delay{};
};

struct Duty {
  std::string name;
  std::filesystem::path identity;
  std::filesystem::path spool;
  std::uint32_t machine = 0;
  std::uint32_t ahead = 0;
  std::uint32_t tally = 0;
  std::array<std::uint32_t, 2> zones{};   // It starts in the first, and goes to the other at each crossing.
  std::array<std::uint32_t, 2> surges{};  // In each of those.
  Recurring crossing;
  Recurring parking;
  tw::Time commissioned{};
  tw::Time retired{};
  // A reading comes up to their `length` after it is due.
  Recurring lidar;
  Recurring radar;
  Recurring pose;
  std::vector<Spell> faults;
  tw::Duration deadline{};  // Of a command.

  [[nodiscard]] bool works_at(tw::Time time) const {
    return time >= commissioned && time < retired && !parking.is_on(time);
  }
  /// It starts up a little before it works, and stands for a moment before it switches off.
  [[nodiscard]] bool is_switched_on(tw::Time time) const {
    using namespace std::chrono_literals;
    return time < commissioned || works_at(time + 500ms) || works_at(time - 100ms);
  }
  /// What it costs its thread while a ship is in, in calm vehicles. Half of a tick is its readings.
  [[nodiscard]] double peak_load() const { return 0.5 + 0.5 * (surges[0] + surges[1]) / 2; }
  /// Which of its zones it is in, or on its way to.
  [[nodiscard]] std::size_t goal(tw::Time time) const { return crossing.begun_by(time) % 2; }
};

/// What all the vehicles of a run share.
struct Terminal {
  std::vector<std::string> addresses;
  std::filesystem::path data;
  std::uint64_t seed = 0;
  bool radio = false;
  tw::Time last_stop{};  // Of the run before, where the vehicles still stand.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Recurring, first, period, length)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Spell, part, from, until, delay)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Duty, name, identity, spool, machine, ahead, tally, zones, surges,
                                   crossing, parking, commissioned, retired, lidar, radar, pose, faults,
                                   deadline)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Terminal, addresses, data, seed, radio, last_stop)

}  // namespace port
