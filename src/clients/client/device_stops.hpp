#pragma once

#include "client/survivor.hpp"
#include "tagwarden/client_watchdog.hpp"

namespace tw::client {

/// Stops devices by their `write` and their `command`: when it is told to, and by a survivor when the program
/// cannot tell it. It keeps no time.
class DeviceStops {
 public:
  /// Closing waits this long for stops that are under way. Another process then takes them over.
  static constexpr Duration patience_at_close = std::chrono::seconds{1};

  /// It hears why a device may not have stopped, on any thread.
  using Complain = std::function<void(const std::string&)>;

  /// Throws ClientError for a device that could run on. With no `complain`, that goes to stderr. In a child
  /// of `fork` it is never destroyed, since the parent still commands the devices.
  static std::shared_ptr<DeviceStops> make(const std::vector<WatchedDevice>& devices, bool has_fail_safe,
                                           Complain complain = nullptr);
  DeviceStops(const DeviceStops&) = delete;
  DeviceStops& operator=(const DeviceStops&) = delete;

  [[nodiscard]] std::vector<CommandSchedule> schedules() const;

  /// Returns once the device has stopped, or its line has closed. `fail_safe` does not wait for that, and is
  /// called after the first try.
  void stop(std::size_t position, const std::function<void()>& fail_safe);
  /// Whether its stop is being tried again after an error.
  [[nodiscard]] bool fails(std::size_t position) const { return devices_[position].fails; }
  void begin_to_close() { give_up_at_ = boot_time() + patience_at_close; }

  const detail::HomeProcess home;

 private:
  struct Device {
    explicit Device(const WatchedDevice& wanted);

    CommandSchedule schedule;
    StopWrite write;
    std::optional<StopCommand> command;
    std::mutex stopping;
    std::atomic<bool> fails = false;
    // What closing could not wait for:
    std::string unwritten;
    bool owes_command = false;
  };

  /// A stop that is under way.
  class Attempt;

  DeviceStops(const std::vector<WatchedDevice>& devices, Complain complain);
  ~DeviceStops();

  std::deque<Device> devices_;
  Complain complain_;
  std::atomic<Duration> give_up_at_ = forever;
  std::optional<Survivor> survivor_;
};

}  // namespace tw::client
