#pragma once

#include "folder/modules.hpp"
#include "node/device_table.hpp"

namespace tw::node {

/// Sinks are opened in turn, but one that takes this long holds up no other. It seldom comes alone.
inline constexpr Duration first_opening_turn = std::chrono::milliseconds{250};
inline constexpr Duration later_opening_turn = std::chrono::milliseconds{10};

/// For the fail-safe process, as it starts: the loss of the node's disk may be what ends the node.
std::vector<folder::StoredModule> read_device_modules(const DeviceList& list);

/// For the fail-safe process, once its node has ended: opens a fresh sink for each device that is running,
/// and calls its `fail_safe`. That is done in children, so one that crashes or hangs costs no other its call.
/// `held` stand in for modules that the node's folder has lost.
void make_last_calls(const DeviceTable& table, std::span<const folder::StoredModule> held);

}  // namespace tw::node
