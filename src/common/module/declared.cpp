#include "module/declared.hpp"

#include <fnmatch.h>

#include <algorithm>
#include <vector>

#include "base/error.hpp"

namespace tw::module {
namespace {

namespace fs = std::filesystem;

/// The entries of `folder / within` that match one part of a pattern, counted from `folder`.
std::vector<fs::path> entries_matching(const fs::path& folder, const fs::path& within, const fs::path& part) {
  if (fs::exists(folder / within / part)) return {within / part};  // A name may have brackets in it.
  std::vector<fs::path> found;
  if (!fs::is_directory(folder / within)) return found;
  for (const fs::directory_entry& entry : fs::directory_iterator{folder / within}) {
    const fs::path name = entry.path().filename();
    if (name != "__pycache__" && ::fnmatch(part.c_str(), name.c_str(), FNM_PERIOD) == 0)
      found.push_back(within / name);
  }
  return found;
}

void add_all_in(const fs::path& folder, const fs::path& name, std::set<std::string>& files) {
  if (fs::is_regular_file(folder / name)) {
    files.insert(name);
    return;
  }
  if (!fs::is_directory(folder / name)) throw Error("{} is not a plain file", (folder / name).string());
  for (const fs::path& entry : entries_matching(folder, name, "*")) add_all_in(folder, entry, files);
}

}  // namespace

std::set<std::string> files_matching(const fs::path& folder, const std::string& pattern) {
  const fs::path parts = fs::path{pattern}.lexically_normal();
  if (parts.is_absolute() || std::ranges::count(parts, "..") > 0) {
    throw Error(
        "\"{}\" does not count from the module's folder, {}: move it there, or put a link to it there",
        pattern, folder.string());
  }
  if (pattern.find("**") != std::string::npos)
    throw Error("\"{}\" has **: name a folder to get all that is in it", pattern);
  if (parts.empty() || parts == "." || parts == "*")
    throw Error("\"{}\" would also take keys and saved data: name the module's own files and folders",
                pattern);
  try {
    std::vector<fs::path> matches{fs::path{}};
    for (const fs::path& part : parts.has_filename() ? parts : parts.parent_path()) {
      for (const fs::path& within : std::exchange(matches, {}))
        std::ranges::copy(entries_matching(folder, within, part), std::back_inserter(matches));
    }
    std::set<std::string> files;
    for (const fs::path& match : matches) add_all_in(folder, match, files);
    return files;
  } catch (const fs::filesystem_error& error) {
    throw Error("cannot read {}: {}", error.path1().string(), error.code().message());
  }
}

}  // namespace tw::module
