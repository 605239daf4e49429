#pragma once

// What a node tells of its modules, as downloads.

#include <string>
#include <vector>

#include "base/code_id.hpp"

namespace tw::protocol {

/// An encoded folder::ModuleList.
inline constexpr std::string_view module_list_download = "modules";

/// The same, from a node of that generation alone. `plan` is as in the Welcome.
inline std::string module_list_download_of(std::uint64_t plan) {
  return fmt::format("{}-{:x}", module_list_download, plan);
}

/// A module that the node's command line names. The node does not run it.
struct HostModule {
  std::string path;
  std::vector<CodeId> stored_as;  // The modules in its folder that have the same files.
};

/// An encoded list of them, as they were at its start.
inline constexpr std::string_view host_modules_download = "host-modules";

}  // namespace tw::protocol
