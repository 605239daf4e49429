#include "storage/followed_folders.hpp"

#include <fcntl.h>

#include <algorithm>
#include <list>

namespace tw::storage {
namespace {

namespace fs = std::filesystem;

struct Followed {
  fs::path first_path;
  fs::path link;  // To a descriptor of it, which stays open.
};

std::list<Followed>& followed() {
  static auto* const all = new std::list<Followed>;  // Threads may outlive static objects.
  return *all;
}

}  // namespace

void follow_folder(const fs::path& folder) {
  const int descriptor = ::open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return;
  followed().push_front(
      {folder.has_filename() ? folder : folder.parent_path(), "/proc/self/fd/" + std::to_string(descriptor)});
}

fs::path present_path(const fs::path& path) {
  for (const auto& [first_path, link] : followed()) {
    const auto [unmatched, rest] =
        std::mismatch(first_path.begin(), first_path.end(), path.begin(), path.end());
    if (unmatched != first_path.end()) continue;
    std::error_code error;
    if (fs::equivalent(first_path, link, error)) return path;
    fs::path moved = fs::read_symlink(link, error);
    // One that has been deleted or unmounted has no path.
    if (!fs::equivalent(moved, link, error)) return path;
    std::for_each(rest, path.end(), [&](const fs::path& part) { moved /= part; });
    return moved;
  }
  return path;
}

}  // namespace tw::storage
