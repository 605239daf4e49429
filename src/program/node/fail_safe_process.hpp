#pragma once

// No code in a process can see every end of that process coming. So a node with devices has a child that runs
// none of the users' code while the node lives, and afterwards stops each device that it left running.

#include <filesystem>

#include "containment/legacy.hpp"
#include "node/device_table.hpp"

namespace tw::node {

/// The program is a fail-safe process if it is started under this name, which `pkill tagwarden` spares.
inline constexpr const char* fail_safe_process_name = "tw-fail-safe";

/// Its descriptors, after the standard ones.
inline constexpr int device_table_fd = 3;
inline constexpr int node_pipe_fd = 4;    // It closes when the node ends or restarts itself.
inline constexpr int node_folder_fd = 5;  // It is locked for as long as any process may call the devices.

/// The whole life of that process. Returns its exit code.
int run_fail_safe_process();

/// The node's side of it.
class FailSafeProcess {
 public:
  /// Starts it. Throws Error.
  FailSafeProcess(DeviceList devices, const std::filesystem::path& folder, const containment::Legacy& legacy);
  /// The node makes no more calls to its devices.
  ~FailSafeProcess();
  FailSafeProcess(const FailSafeProcess&) = delete;
  FailSafeProcess& operator=(const FailSafeProcess&) = delete;

  [[nodiscard]] std::span<DeviceState> states() const { return table_.states(); }
  /// False while that of the node's last process is still at work. No device may be opened until then.
  [[nodiscard]] bool take_devices() const;
  void replace_if_dead();

 private:
  /// Returns an error number, or zero.
  int start();
  [[nodiscard]] bool lives() const;

  const containment::Legacy& legacy_;
  storage::Descriptor folder_lock_;
  DeviceTable table_;
  storage::Descriptor pipe_{-1};
  pid_t process_ = 0;
};

}  // namespace tw::node
