#pragma once

#include <list>

#include "node/device_table.hpp"

namespace tw::node {

/// Sinks are opened in turn, but one that takes this long holds up no other. It seldom comes alone.
inline constexpr Duration first_opening_turn = std::chrono::milliseconds{250};
inline constexpr Duration later_opening_turn = std::chrono::milliseconds{10};

/// For the fail-safe process. The users' code runs only in its children, so a sink that crashes or hangs
/// costs no other its call.
class LastCalls {
 public:
  /// For each module with devices, it starts a child that loads it now and then stands by. By the node's end
  /// the module's files may have changed, and there is no time for slow imports.
  explicit LastCalls(const DeviceTable& table);
  ~LastCalls();
  LastCalls(const LastCalls&) = delete;
  LastCalls& operator=(const LastCalls&) = delete;

  /// Replaces any of them that has been killed.
  void stand_by();
  /// Once the node has ended: opens a fresh sink for each device that is running, and calls its `fail_safe`.
  void make();

 private:
  class Caller;

  const DeviceTable& table_;
  std::list<Caller> callers_;
};

}  // namespace tw::node
