#pragma once

// The non-blocking descriptor through which a device is stopped.

#include <linux/sockios.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <optional>
#include <string_view>
#include <utility>

namespace tw::python {

inline std::optional<std::pair<dev_t, ino_t>> identity_of_line(int file) {
  struct stat status {};
  if (::fstat(file, &status) != 0) return std::nullopt;
  return std::pair{status.st_dev, status.st_ino};
}

/// Returns an errno, which is EAGAIN if some is left.
inline int write_some(int file, std::string_view& rest) {
  if (rest.empty()) return 0;
  const ssize_t written = ::write(file, rest.data(), rest.size());
  if (written < 0) return errno;
  rest.remove_prefix(written);
  return rest.empty() ? 0 : EAGAIN;
}

/// Whether the other end is closed or gone.
inline bool has_hung_up(int file) {
  pollfd line{.fd = file, .events = 0, .revents = 0};
  ::poll(&line, 1, 0);
  return (line.revents & POLLHUP) != 0;
}

/// Closing a TCP socket that has unread input throws away what the other end has not yet acknowledged.
inline bool has_bytes_under_way(int file) {
  int protocol = 0;
  socklen_t size = sizeof protocol;
  int bytes = 0;
  return ::getsockopt(file, SOL_SOCKET, SO_PROTOCOL, &protocol, &size) == 0 && protocol == IPPROTO_TCP &&
         ::ioctl(file, SIOCOUTQ, &bytes) == 0 && bytes > 0 && !has_hung_up(file);
}

}  // namespace tw::python
