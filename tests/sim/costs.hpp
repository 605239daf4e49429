#pragma once

#include <cstdint>

#include "tagwarden/time.hpp"

namespace tw::sim {

/// So much time for each KiB.
struct PerKib {
  Duration time{};

  [[nodiscard]] Duration of(std::size_t bytes) const {
    return time * static_cast<Duration::rep>(bytes) / 1024;
  }
};

/// What things take on a host. By default all are free.
struct Costs {
  // Of a worker's thread.
  Duration step{};     // A call of a federate's or a sink's code, live or in a replay.
  Duration message{};  // Each that it reads or writes.
  Duration mishap{};   // An input that timed out, or a tardy message for a handler.
  Duration entry{};    // Appended to a log.
  Duration frame{};    // Sent or received.
  Duration packet{};   // Likewise.
  Duration wake_up{};
  PerKib copied;   // Written by a federate, saved, loaded, logged or read from a log.
  PerKib crossed;  // Sent or received in packets.

  // Of the disk, which serves one of the host's jobs at a time. The host's sync time comes on top.
  Duration disk_job{};
  PerKib written;

  /// The host's workers take turns on one core.
  bool one_core = false;

  [[nodiscard]] bool is_free() const { return step == Duration{}; }

  /// Fitted to runs of the port; see journal/charged-simulator.md.
  static constexpr Costs measured() {
    using namespace std::chrono_literals;
    return {.step = 140ns,
            .message = 55ns,
            .mishap = 300ns,
            .entry = 6us,
            .frame = 1us,
            .packet = 7us,
            .wake_up = 35us,
            .copied = {300ns},
            .crossed = {900ns},
            .disk_job = 30us,
            .written = {1us}};
  }

  /// Each federate stands for that many, so that a small federation loads a thread as a large one would.
  [[nodiscard]] constexpr Costs with_federates_times(int weight) const {
    Costs heavier = *this;
    heavier.step *= weight;
    heavier.message *= weight;
    heavier.mishap *= weight;
    return heavier;
  }
};

/// Adds up what the turn in progress on a host has cost. What is charged between turns counts for nothing.
struct Meter {
  Costs costs;
  Duration spent{};

  void charge(Duration duration) { spent += duration; }
};

}  // namespace tw::sim
