#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

namespace tw::os {

/// Once there are threads, whichever makes the kernel enlarge its table of descriptors stands still for tens
/// of milliseconds. So call this before any thread has deadlines.
inline void enlarge_descriptor_table() {
  constexpr rlim_t most_descriptors = 16'384;
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  const auto last = static_cast<int>(std::min(files.rlim_cur, most_descriptors) - 1);
  if (const int copy = ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last); copy >= 0) ::close(copy);
}

}  // namespace tw::os
