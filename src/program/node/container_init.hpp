#pragma once

#include <filesystem>

namespace tw::node {

/// The end of a container's first process kills all the others. If the caller is that process, or is below
/// it with only shells and the like between and not `supervised`, this returns in a child. The parent passes
/// signals on to it, and ends as it does, but not before the fail-safe process of the node with that
/// `folder`. Call it before any thread starts. Throws Error.
void keep_container_until_devices_stop(const std::filesystem::path& folder, bool supervised);

}  // namespace tw::node
