#pragma once

#include <algorithm>
#include <atomic>

#include "storage/log.hpp"

namespace tw::storage {

/// What the logs of one node hold together, against the node's part of their disk. Any thread may call it.
class DiskShare {
 public:
  /// `nodes` share the disk alike, and should hold no more than `most_bytes` in all.
  DiskShare(std::uint64_t most_bytes, std::uint64_t nodes) : most_bytes_(most_bytes), nodes_(nodes) {}

  void join() { ++logs_; }
  void leave() { --logs_; }
  void count(std::uint64_t bytes_before, std::uint64_t bytes_now) { held_ += bytes_now - bytes_before; }

  /// The share is also no more than is left free, so the logs take half of the room that they could.
  [[nodiscard]] Room room_for(std::uint64_t own_bytes, std::uint64_t free_bytes) const {
    const std::uint64_t held = held_ * nodes_;
    // Whichever logs are below an even part, such as billing's, keep their history.
    const std::uint64_t judged = std::min(held, own_bytes * logs_ * nodes_);
    if (judged / most_per_free_byte > free_bytes) return Room::nearly_full;
    return judged > std::min(most_bytes_, free_bytes) ? Room::over_share : Room::enough;
  }

  /// So the logs leave a ninth of their disk free.
  static constexpr std::uint64_t most_per_free_byte = 8;

 private:
  std::uint64_t most_bytes_;
  std::uint64_t nodes_;
  std::atomic<std::uint64_t> logs_ = 0;
  std::atomic<std::uint64_t> held_ = 0;
};

}  // namespace tw::storage
