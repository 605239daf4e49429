#pragma once

// By the wall clock alone, a host that is set ahead looks just like a long outage. While no peer can be
// asked, two things on the host can tell them apart: the kernel knows whether the clock is synchronised, and
// until the next boot it has counted the time since the node last led.

#include <filesystem>
#include <mutex>
#include <thread>

#include "skew/node_clock.hpp"

namespace tw::node {

/// The file `clock` in a node's folder.
struct LastClock {
  std::string boot;      // The kernel's id for it.
  Duration booted_at{};  // Since the Unix epoch, by the node's time.
};

class ClockRecord {
 public:
  /// Becomes the witness of `clock`, whose times count from `origin`.
  ClockRecord(const std::filesystem::path& folder, skew::NodeClock& clock, Duration origin);

 private:
  bool bears_out(Duration setting);
  void note_setting();
  [[nodiscard]] Duration booted_at(Duration setting) const;

  std::filesystem::path file_;
  skew::NodeClock& clock_;
  Duration origin_;
  std::string boot_;
  std::mutex mutex_;
  std::optional<LastClock> last_;
  bool warned_ = false;
  std::jthread keeper_;
};

}  // namespace tw::node
