#pragma once

// The non-blocking descriptor through which a device is stopped.

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <optional>
#include <string_view>
#include <utility>

#include "tagwarden/client_line.hpp"

namespace tw::client {

using tw::detail::has_bytes_under_way;
using tw::detail::has_hung_up;

inline bool is_non_blocking(int file) {
  const int flags = ::fcntl(file, F_GETFL);
  return flags >= 0 && (flags & O_NONBLOCK) != 0;
}

/// Then the line was closed, and the program has opened something else under its number.
inline bool is_ordinary_file(int file) {
  struct stat status {};
  return ::fstat(file, &status) == 0 && S_ISREG(status.st_mode) && !is_non_blocking(file);
}

inline std::optional<std::pair<dev_t, ino_t>> identity_of_line(int file) {
  struct stat status {};
  if (::fstat(file, &status) != 0) return std::nullopt;
  return std::pair{status.st_dev, status.st_ino};
}

/// Returns an errno, which is EAGAIN if some is left. Only for the watchdog's own threads and processes.
inline int write_some(int file, std::string_view& rest) {
  if (rest.empty()) return 0;
  // A SIGPIPE would end the program, and leave its other devices to the survivor.
  sigset_t broken_pipe;
  ::sigemptyset(&broken_pipe);
  ::sigaddset(&broken_pipe, SIGPIPE);
  ::pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
  const ssize_t written = ::write(file, rest.data(), rest.size());
  if (written < 0) return errno;
  rest.remove_prefix(written);
  return rest.empty() ? 0 : EAGAIN;
}

}  // namespace tw::client
