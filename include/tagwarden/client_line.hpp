#pragma once

// Closing a TCP socket that has unread input throws away what the other end has not yet acknowledged. That
// may be a device's last stop.

#include <linux/sockios.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <filesystem>
#include <functional>
#include <thread>
#include <vector>

#include "tagwarden/client_age.hpp"

namespace tw::detail {

/// Whether the other end is closed or gone.
inline bool has_hung_up(int file) {
  pollfd line{.fd = file, .events = 0, .revents = 0};
  ::poll(&line, 1, 0);
  return (line.revents & POLLHUP) != 0;
}

inline bool has_bytes_under_way(int file) {
  int protocol = 0;
  socklen_t size = sizeof protocol;
  int bytes = 0;
  return ::getsockopt(file, SOL_SOCKET, SO_PROTOCOL, &protocol, &size) == 0 && protocol == IPPROTO_TCP &&
         ::ioctl(file, SIOCOUTQ, &bytes) == 0 && bytes > 0 && !has_hung_up(file);
}

inline bool would_lose_bytes_if_closed(int file) {
  int unread = 0;
  return has_bytes_under_way(file) && ::ioctl(file, SIOCINQ, &unread) == 0 && unread > 0;
}

/// Waits for every such socket of the process, since only the user's code knows which lead to devices.
inline void await_lines(bool (*is_busy)(int) = has_bytes_under_way) {
  // Enough for a delayed acknowledgement, and for a lost packet to be sent again.
  const Duration give_up = boot_time() + std::chrono::milliseconds{500};
  std::vector<int> files;
  std::error_code unknown;
  for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd", unknown})
    files.push_back(std::stoi(entry.path().filename()));
  while (true) {
    std::erase_if(files, std::not_fn(is_busy));
    if (files.empty() || boot_time() > give_up) return;
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }
}

}  // namespace tw::detail
