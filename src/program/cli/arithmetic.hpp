#pragma once

// A command that runs users' code, if only to get its default parameters, settles its arithmetic first.

#include "folder/data_folder.hpp"
#include "os/arithmetic.hpp"

namespace tw::cli {

/// Takes the arithmetic of the federation whose folder `path` is or holds, or else that of a new one.
inline void compute_as_in(const std::filesystem::path& path) {
  bool plain = true;
  try {
    // A large plan is slow to load, and the process that has started again has no choice left.
    if (os::math_library_fuses()) plain = folder::find_folders({path}).front().load_node_plan().plain_math;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the command itself says what is wrong with them.
  }
  if (plain) os::use_plain_math();
}

inline void compute_as_in(const std::vector<std::filesystem::path>& paths) {
  paths.empty() ? os::use_plain_math() : compute_as_in(paths.front());
}

}  // namespace tw::cli
