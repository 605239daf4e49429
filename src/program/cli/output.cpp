#include "cli/output.hpp"

#include <fcntl.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "base/error.hpp"
#include "storage/descriptor.hpp"

namespace tw::cli {
namespace {

[[noreturn]] void lose_reader() {
  throw Error("the reader of the output has gone, and the lines that it left will come again");
}

bool is_drained(bool socket) {
  int unread = 0;
  if (::ioctl(STDOUT_FILENO, socket ? SIOCOUTQ : FIONREAD, &unread) != 0)
    throw Error("cannot tell whether the output has been read: {}", std::strerror(errno));
  // A socket is also emptied when its reader dies, but it is reset first.
  int error = 0;
  socklen_t size = sizeof error;
  if (socket && (::getsockopt(STDOUT_FILENO, SOL_SOCKET, SO_ERROR, &error, &size) != 0 || error != 0))
    lose_reader();
  return unread == 0;
}

/// Nothing signals that a pipe has become empty, so it looks again after ever longer pauses.
bool await_reader(bool socket, const std::atomic<bool>& give_up) {
  constexpr long longest_pause_ns = 20'000'000;
  timespec pause{.tv_nsec = 50'000};
  for (; !is_drained(socket); pause.tv_nsec = std::min(2 * pause.tv_nsec, longest_pause_ns)) {
    if (give_up) return false;
    pollfd hung_up{.fd = STDOUT_FILENO};
    if (::ppoll(&hung_up, 1, &pause, nullptr) > 0 && !is_drained(socket)) lose_reader();
  }
  return true;
}

}  // namespace

void begin_on_a_new_line() {
  struct stat output {};
  if (::fstat(STDOUT_FILENO, &output) != 0 || !S_ISREG(output.st_mode)) return;
  const bool appends = (::fcntl(STDOUT_FILENO, F_GETFL) & O_APPEND) != 0;
  const off_t start = appends ? output.st_size : ::lseek(STDOUT_FILENO, 0, SEEK_CUR);
  const storage::Descriptor readable{::open("/proc/self/fd/1", O_RDONLY | O_CLOEXEC)};
  char last = 0;
  if (start > 0 && (::pread(readable.get(), &last, 1, start - 1) != 1 || last != '\n'))
    std::fputc('\n', stdout);
}

void flush_output() {
  if (std::fflush(stdout) != 0) throw Error("cannot write the output: {}", std::strerror(errno));
  if (std::ferror(stdout) != 0) throw Error("cannot write the output");
}

bool hand_output_over(const std::atomic<bool>& give_up) {
  struct stat output {};
  if (::fstat(STDOUT_FILENO, &output) != 0 || (S_ISREG(output.st_mode) && ::fdatasync(STDOUT_FILENO) != 0))
    throw Error("cannot sync the output: {}", std::strerror(errno));
  const bool socket = S_ISSOCK(output.st_mode);
  return !(socket || S_ISFIFO(output.st_mode)) || await_reader(socket, give_up);
}

}  // namespace tw::cli
