// Preloaded into a node. While its folder has the file `stall`, no sync of a log ends, so nothing more is
// written to that log.

#include <sys/syscall.h>
#include <unistd.h>

extern "C" int fdatasync(int file) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  while (::access("stall", F_OK) == 0) ::usleep(1'000);
  return static_cast<int>(::syscall(SYS_fdatasync, file));
}
