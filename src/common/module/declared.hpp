#pragma once

// A module as it lies in its author's folder.

#include <filesystem>
#include <set>
#include <string>

namespace tw::module {

inline bool is_python(const std::filesystem::path& path) { return path.extension() == ".py"; }

struct Declared {
  std::filesystem::path main;
  /// What the key `files` gives a Python module, counted from the folder of `main`.
  std::set<std::string> files{};
};

/// The files that a pattern of the key `files` names in a module's folder. A folder stands for all that is in
/// it, other than hidden files and Python's caches. Throws Error.
std::set<std::string> files_matching(const std::filesystem::path& folder, const std::string& pattern);

}  // namespace tw::module
