#include "os/machine.hpp"

#include <linux/magic.h>
#include <sched.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace tw::os {

std::uint32_t usable_cores() {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  auto cores = static_cast<std::uint64_t>(CPU_COUNT(&allowed));
  std::uint64_t quota = 0;  // Without one the file says "max".
  std::uint64_t period = 0;
  if (std::ifstream{"/sys/fs/cgroup/cpu.max"} >> quota >> period && period > 0)
    cores = std::min(cores, (quota + period - 1) / period);
  return static_cast<std::uint32_t>(std::max<std::uint64_t>(1, cores));
}

Space space_at(const std::filesystem::path& folder) {
  Space space{std::filesystem::absolute(folder)};
  struct statfs system {};
  while (::statfs(space.folder.c_str(), &system) != 0 && space.folder.has_relative_path())
    space.folder = space.folder.parent_path();
  space.free_bytes = system.f_bavail * static_cast<std::uint64_t>(system.f_bsize);
  space.is_memory = system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC;
  if (space.is_memory) {
    const auto memory = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
    space.free_bytes = std::min(space.free_bytes, memory / 2);
  }
  return space;
}

}  // namespace tw::os
