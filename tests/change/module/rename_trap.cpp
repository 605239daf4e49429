// Preloaded into a node, so that a test can fail it at one exact stage. Every durable file gets its name by a
// rename. The file $TRAP_FILE has a count, a fault and the end of a name. At that many such renames the file
// is removed, and the fault comes: `kill` or `pause` just after the rename, or `power` in its place, since no
// sync had made it last.

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <fstream>
#include <string>

namespace {

/// Empty unless it is due.
std::string fault_at(std::string_view name) {
  const char* const file = std::getenv("TRAP_FILE");
  int count = 0;
  std::string fault;
  std::string ending;
  if (file == nullptr || !(std::ifstream{file} >> count >> fault >> ending) || !name.ends_with(ending))
    return {};
  if (count > 1) {
    std::ofstream{file} << count - 1 << ' ' << fault << ' ' << ending;
    return {};
  }
  ::unlink(file);
  return fault;
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int rename(const char* from, const char* to) noexcept {
  const std::string fault = fault_at(to);
  if (fault == "power") ::raise(SIGKILL);
  const auto result = static_cast<int>(::syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0));
  if (!fault.empty()) ::raise(fault == "pause" ? SIGSTOP : SIGKILL);
  return result;
}
