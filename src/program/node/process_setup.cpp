#include "node/process_setup.hpp"

#include <fcntl.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <memory>

#include "base/error.hpp"
#include "os/descriptor_table.hpp"
#include "os/forks.hpp"
#include "storage/followed_folders.hpp"

namespace tw::node {
namespace {

constexpr int heap_bytes = 64 << 20;

/// That limit counts unused pages too.
bool is_data_limited() {
  rlimit data{};
  ::getrlimit(RLIMIT_DATA, &data);
  return data.rlim_cur != RLIM_INFINITY;
}

/// Growing a heap takes a lock on the whole address space, which a starved thread of normal priority may hold
/// for most of a second. So each heap is mapped whole. Its pages still come only as they are used.
void map_heaps_whole() {
  if (is_data_limited()) return;
  ::mallopt(M_TOP_PAD, heap_bytes);
  ::mallopt(M_MMAP_THRESHOLD, heap_bytes / 2);
}

}  // namespace

void prepare_process(const Options& options) {
  ::prctl(PR_SET_NAME, "tagwarden");  // Started through /proc/self/exe, it would be listed as "exe".
  std::signal(SIGPIPE, SIG_IGN);
  os::cut_forks_loose();
  map_heaps_whole();
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);
  os::enlarge_descriptor_table();

  if (!options.status_fd) return;
  if (::fcntl(*options.status_fd, F_SETFL, O_NONBLOCK) < 0) {
    throw Error("--status-fd {} is not an open descriptor", *options.status_fd);
  }
  ::fcntl(*options.status_fd, F_SETFD, FD_CLOEXEC);
  os::withhold_from_forks(*options.status_fd);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
}

void back_heap_with_huge_pages(std::size_t bytes) {
  constexpr std::size_t page_bytes = std::size_t{2} << 20U;
  // A larger block would get a mapping of its own, which ends with it.
  std::size_t left = std::min<std::size_t>(bytes, heap_bytes / 2 - page_bytes);
  if (left < 2 * page_bytes || is_data_limited()) return;
  const auto block = std::make_unique_for_overwrite<std::byte[]>(left);  // NOLINT(*-avoid-c-arrays)
  void* first = block.get();
  std::align(page_bytes, page_bytes, first, left);
  left -= left % page_bytes;
  if (::madvise(first, left, MADV_HUGEPAGE) == 0) ::madvise(first, left, MADV_POPULATE_WRITE);
}

Options with_absolute_paths(Options options) {
  for (auto* path : {&options.federation, &options.cluster, &options.data, &options.keys, &options.releases,
                     &options.bookmarks}) {
    if (!path->empty()) *path = std::filesystem::absolute(*path);
  }
  for (std::filesystem::path& module : options.modules) module = std::filesystem::absolute(module);
  return options;
}

void follow_folders(const Options& as_typed) {
  if ((as_typed.keys.empty() ? as_typed.cluster : as_typed.keys).is_relative())
    storage::follow_folder(std::filesystem::current_path());
  storage::follow_folder(std::filesystem::absolute(as_typed.data / ""));
}

}  // namespace tw::node
