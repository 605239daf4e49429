#pragma once

// The fail-safe beside a device. It needs no connection or disk. Link with Tagwarden::client.

#include <string>

#include "tagwarden/client_lookout.hpp"

namespace tw {

namespace client {
class DeviceStops;
}

/// The bytes that stop a device, and the non-blocking descriptor that they go to.
struct StopWrite {
  int file = -1;
  std::string bytes;
};

/// A device is owed one command each `period`, and each within `deadline` of its tag.
///
/// A program that is killed, crashes or is suspended runs no code, so a child process then stops the device
/// by its `write` and its `command`. It needs one of those, unless it `has_own_watchdog`.
struct WatchedDevice {
  Duration period{};
  Duration deadline{};
  std::optional<StopWrite> write{};
  /// A program and its arguments. It exits with 0 once the device has stopped.
  std::vector<std::string> command{};
  /// It stops by itself when the commands end.
  bool has_own_watchdog = false;
};

/// Watches some devices on CLOCK_BOOTTIME, which also counts time spent suspended. At each lapse it makes the
/// device's `write`, starts its `command` and calls `fail_safe`. A SIGTERM, SIGINT or SIGHUP that the program
/// does not handle stops every device before it ends the program.
class Watchdog {
 public:
  /// `fail_safe` is given a position in `devices`. It must neither throw nor call the watchdog. Calls take
  /// turns, but once one has waited 5 ms, those for different devices may overlap. `on_start` runs first on
  /// each thread that makes them, to raise its priority, and the process's timekeeper takes the highest.
  /// Throws ClientError for a device that could run on.
  explicit Watchdog(const std::vector<WatchedDevice>& devices,
                    std::function<void(std::size_t)> fail_safe = nullptr,
                    std::function<void()> on_start = nullptr);
  explicit Watchdog(const WatchedDevice& device, const std::function<void()>& fail_safe = nullptr);

  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;

  /// Nobody will command the devices any more, so it stops them, unless `stop_all` has.
  ~Watchdog();

  /// Call this for each command, with its `Client::age`, and obey the command only if it returns true. While
  /// the device is being stopped no command is fresh. It waits for that for an eighth of the shortest
  /// deadline, but for 5 ms at least and a second at most.
  bool feed(Tag tag, Age age, std::size_t device = 0) { return lookout_.feed(tag, age, device); }

  /// Feeds the watchdog, and calls `act` with whether the command is fresh. If the device lapses while `act`
  /// runs, it is stopped once more after `act` has returned or thrown, so that the command cannot undo that.
  /// A command for which `act` throws does not put the lapse off, and may be tried again.
  template <class Act>
  void supervise(Tag tag, Age age, Act&& act, std::size_t device = 0) {
    lookout_.supervise(tag, age, std::forward<Act>(act), device);
  }

  /// Has that device stopped soon, lapse or not.
  void fire(std::size_t device = 0) { lookout_.fire(device); }

  /// Stops every device for the last time: no command is fresh from now on. Returns whether that is done
  /// within `patience`. It may be called again, and takes no lock, so a signal handler may call it.
  bool stop_all(Duration patience) { return lookout_.stop_all(patience); }

 private:
  std::shared_ptr<client::DeviceStops> stops_;
  detail::Lookout lookout_;
};

}  // namespace tw
