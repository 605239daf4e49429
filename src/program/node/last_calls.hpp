#pragma once

#include "node/device_table.hpp"
#include "node/files_at_start.hpp"

namespace tw::node {

/// Sinks are opened in turn, but one that takes this long holds up no other. It seldom comes alone.
inline constexpr Duration first_opening_turn = std::chrono::milliseconds{250};
inline constexpr Duration later_opening_turn = std::chrono::milliseconds{10};

/// For the fail-safe process, once its node has ended: opens a fresh sink for each device that is running,
/// and calls its `fail_safe`. That is done in children, so one that crashes or hangs costs no other its call.
/// Any that is left then gets one more try, with the modules' files as they were at the start.
void make_last_calls(const DeviceTable& table, const FilesAtStart& at_start);

/// In the fail-safe process: where the node's folder is now.
std::filesystem::path node_folder();

}  // namespace tw::node
