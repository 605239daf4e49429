#pragma once

// A machine that goes back to a snapshot of its memory has forgotten what it has voted for and acknowledged
// since, and only a new start makes its copies ask. A hypervisor with a VMClock device tells of that in a
// page of memory, before the machine runs again.

#include <boost/interprocess/mapped_region.hpp>
#include <cstdint>
#include <filesystem>

namespace tw::node {

class SnapshotWatch {
 public:
  /// A host without that device gives no sign.
  explicit SnapshotWatch(const std::filesystem::path& device);

  /// Since this was made. A live migration counts too, since not every hypervisor tells them apart.
  [[nodiscard]] bool was_resumed() const { return marker() != first_marker_; }
  /// What `was_resumed` compares with. A process that starts after a resumption has another.
  [[nodiscard]] std::uint64_t first_marker() const { return first_marker_; }

 private:
  [[nodiscard]] std::uint64_t marker() const;

  boost::interprocess::mapped_region page_;
  std::uint64_t first_marker_ = 0;
};

}  // namespace tw::node
