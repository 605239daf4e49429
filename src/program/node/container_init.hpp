#pragma once

#include <filesystem>

namespace tw::node {

/// The end of a container's first process kills all the others, so a node must not be that process. If the
/// caller is, this returns in a child. The parent passes signals on to it, and ends as it does, but not
/// before the fail-safe process of the node with that `folder`. Throws Error.
void leave_process_1_as_init(const std::filesystem::path& folder);

}  // namespace tw::node
