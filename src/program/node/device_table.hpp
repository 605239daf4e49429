#pragma once

// What a node tells its fail-safe process about its devices, in memory that both share.

#include <atomic>
#include <span>

#include "base/code_id.hpp"
#include "model/shard_spec.hpp"
#include "storage/descriptor.hpp"

namespace tw::node {

/// Whether one device needs its fail-safe. It is true at every instant, since the node may end at any.
class DeviceState {
 public:
  /// Around `open` and each delivery, which never overlap.
  void begin_call() { count_call(); }
  void end_call() { count_call(); }
  /// The device lapses at that boot time, unless it gets a fresh command.
  void expect_command_by(Duration time) {
    lapses_at_.store(time, std::memory_order_relaxed);
    stopping_.store(false, std::memory_order_relaxed);
  }

  /// Around `fail_safe`. The first returns what to give to the second.
  std::uint64_t begin_stop() {
    stopping_ = true;
    return calls_;
  }
  /// `again_by` is when the next must begin, or `forever` if this one has settled it.
  void end_stop(std::uint64_t calls_before, bool worked, Duration again_by) {
    // A delivery that overlapped it may have had the last word.
    if (worked && calls_before % 2 == 0) stopped_at_ = calls_before;
    lapses_at_ = again_by;
    stopping_ = again_by != forever;
  }
  void set_stopped() { end_stop(calls_ = 0, true, forever); }

  /// It has been opened, and its last call is not known to be a `fail_safe` that returned.
  [[nodiscard]] bool is_running() const { return calls_ != stopped_at_; }
  /// It has lapsed, and no `fail_safe` has settled that since.
  [[nodiscard]] bool is_overdue(Duration now) const { return now > lapses_at_.load(); }
  [[nodiscard]] bool is_stopping() const { return stopping_; }

  // These two are the fail-safe process's own.
  std::atomic<std::uint32_t> last_calls = 0;  // Those that it has begun.
  std::atomic<bool> given_up = false;

 private:
  void count_call() { calls_.store(calls_.load(std::memory_order_relaxed) + 1, std::memory_order_release); }

  std::atomic<bool> stopping_ = false;
  std::atomic<std::uint64_t> calls_ = 0;  // Odd during one.
  std::atomic<std::uint64_t> stopped_at_ = 0;
  std::atomic<Duration> lapses_at_ = forever;
};

/// All that it takes to open a node's devices in another process.
struct DeviceList {
  struct Device {
    FederateSpec spec;
    std::string type;
    CodeId module = unknown_code;
  };

  std::int32_t node_process = 0;
  std::string node_name;
  std::vector<Device> devices;
};

/// A list of devices and their states, in a file in memory. The constructors throw Error.
class DeviceTable {
 public:
  explicit DeviceTable(DeviceList list);
  /// The table that another process has made.
  explicit DeviceTable(storage::Descriptor file);

  [[nodiscard]] const storage::Descriptor& file() const { return file_; }
  [[nodiscard]] const DeviceList& list() const { return list_; }
  /// In the order of the list. They last as long as the process.
  [[nodiscard]] std::span<DeviceState> states() const { return states_; }
  /// The positions of those that are running.
  [[nodiscard]] std::vector<std::size_t> running() const;

 private:
  storage::Descriptor file_;
  DeviceList list_;
  std::span<DeviceState> states_;
};

}  // namespace tw::node
