#include "base/loading.hpp"

#include <map>

#include "base/error.hpp"

namespace tw {
namespace {

constinit thread_local const Loading* innermost_loading = nullptr;
std::map<std::uint64_t, const char*> refused_files;

std::uint64_t identify_file(const std::filesystem::path& path) {
  std::error_code missing;
  const auto written = std::filesystem::last_write_time(path, missing).time_since_epoch();
  return std::filesystem::hash_value(path) ^ static_cast<std::uint64_t>(written.count());
}

}  // namespace

Loading::Loading(const std::filesystem::path& module)
    : file_(identify_file(module)), outer_(innermost_loading) {
  if (const auto refused = refused_files.find(file_); refused != refused_files.end()) {
    throw Error("the module {} is refused: as it loaded, {}. Mend it, or restart the node to try it again",
                module.string(), refused->second);
  }
  innermost_loading = this;
}

Loading::~Loading() { innermost_loading = outer_; }

const Loading* Loading::on_this_thread() { return innermost_loading; }

void Loading::refuse(std::uint64_t file, const char* why) { refused_files[file] = why; }

}  // namespace tw
