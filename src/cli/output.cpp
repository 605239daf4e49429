#include "cli/output.hpp"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "base/error.hpp"

namespace tw::cli {
namespace {

bool pipe_is_empty() {
  int unread = 0;
  return ::ioctl(STDOUT_FILENO, FIONREAD, &unread) != 0 || unread == 0;
}

/// Nothing signals that a pipe has become empty, so it looks again after ever longer pauses.
bool await_reader(const std::atomic<bool>& give_up) {
  constexpr long longest_pause_ns = 20'000'000;
  timespec pause{.tv_nsec = 50'000};
  for (; !pipe_is_empty(); pause.tv_nsec = std::min(2 * pause.tv_nsec, longest_pause_ns)) {
    if (give_up) return false;
    pollfd hung_up{.fd = STDOUT_FILENO};
    if (::ppoll(&hung_up, 1, &pause, nullptr) > 0 && !pipe_is_empty())
      throw Error("the reader of the output has gone, and the lines that it left will come again");
  }
  return true;
}

}  // namespace

void flush_output() {
  if (std::fflush(stdout) != 0) throw Error("cannot write the output: {}", std::strerror(errno));
  if (std::ferror(stdout) != 0) throw Error("cannot write the output");
}

bool hand_output_over(const std::atomic<bool>& give_up) {
  struct stat output {};
  if (::fstat(STDOUT_FILENO, &output) != 0 || (S_ISREG(output.st_mode) && ::fdatasync(STDOUT_FILENO) != 0))
    throw Error("cannot sync the output: {}", std::strerror(errno));
  return !S_ISFIFO(output.st_mode) || await_reader(give_up);
}

}  // namespace tw::cli
