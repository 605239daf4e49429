#pragma once

// From the federation to the machines' brakes.

#include <atomic>
#include <iostream>
#include <tagwarden/client.hpp>
#include <vector>

#include "../messages.hpp"
#include "orders.hpp"

namespace port::gateway {

/// The brakes are on until the first command. One that is late, or never comes, puts them on again.
class Drives {
 public:
  Drives(tw::Client& client, const Orders& orders)
      : client_(client),
        drives_(orders.machines.size()),
        watchdog_(
            // The simulated drives end with this process. Real ones need a `write` or a `command`, or a
            // watchdog.
            std::vector(drives_.size(), tw::WatchedDevice{.period = tick,
                                                          .deadline = tw::Duration{orders.deadline_ns},
                                                          .has_own_watchdog = true}),
            [this](std::size_t drive) { stop(drives_[drive]); }),
        wanted_{.ports = {orders.own("guard")}, .timed_for = orders.data},
        commands_(client.subscribe<Brake>(wanted_)) {}
  Drives(const Drives&) = delete;
  Drives& operator=(const Drives&) = delete;

  /// Waits for one command, and obeys it if it is fresh. Returns whether one came.
  bool obey_next(tw::Duration wait) {
    const std::optional<tw::Received> command = next(wait);
    if (!command) return false;
    const std::size_t position = command->source->index;
    const auto act = [&](bool fresh) {
      Drive& drive = drives_[position];
      ++(fresh ? fresh_ : stale_);
      if (fresh && drive.stopped.exchange(false) && drive.has_run) ++fail_safe_stops_;
      drive.has_run = drive.has_run || fresh;
      drive.force_permille = fresh ? command->as<Brake>().force_permille : full_force;
    };
    watchdog_.supervise(command->tag, client_.age(command->tag), act, position);
    return true;
  }

  [[nodiscard]] std::uint64_t fresh() const { return fresh_; }
  [[nodiscard]] std::uint64_t stale() const { return stale_; }
  /// Those between two fresh commands, which leaves out the wait for the start and the stop at the end.
  [[nodiscard]] std::uint64_t fail_safe_stops() const { return fail_safe_stops_; }

 private:
  static constexpr std::uint16_t full_force = 1'000;

  struct Drive {
    std::atomic<std::uint16_t> force_permille = full_force;  // The watchdog has a thread of its own.
    std::atomic<bool> stopped = false;
    bool has_run = false;
  };

  std::optional<tw::Received> next(tw::Duration wait) {
    try {
      return commands_->next(wait);
    } catch (const tw::ClientError& error) {
      // After a long outage its place may have left the replay window. Those commands are stale anyway.
      std::cerr << "subscribing afresh: " << error.what() << '\n';
      commands_ = client_.subscribe<Brake>(wanted_);
      return std::nullopt;
    }
  }

  static void stop(Drive& drive) {
    drive.force_permille = full_force;
    drive.stopped = true;
  }

  tw::Client& client_;
  std::vector<Drive> drives_;
  tw::Watchdog watchdog_;  // It runs before the subscription, which may have to wait.
  tw::SubscriptionOptions wanted_;
  std::unique_ptr<tw::Subscription> commands_;
  std::uint64_t fresh_ = 0;
  std::uint64_t stale_ = 0;
  std::uint64_t fail_safe_stops_ = 0;
};

}  // namespace port::gateway
