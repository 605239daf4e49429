#include "cli/descriptors.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdio>
#include <initializer_list>
#include <tuple>

#include "os/forks.hpp"

namespace tw::cli {

void fill_standard_streams() {
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(standard, F_GETFD) < 0)
      std::ignore = ::open("/dev/null", standard == STDERR_FILENO ? O_WRONLY : O_PATH);
  }
}

void discard_closed_output() {
  if ((::fcntl(STDOUT_FILENO, F_GETFL) & O_PATH) != 0) std::ignore = std::freopen("/dev/null", "w", stdout);
}

}  // namespace tw::cli

// Asio cannot open a socket with close-on-exec, and a sink may start a program before the flag could be set.
// That program would keep the node's ports. So the linker sends this executable's calls here.
// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" {

int __real_socket(int domain, int type, int protocol);

int __wrap_socket(int domain, int type, int protocol) {
  const int opened = __real_socket(domain, type | SOCK_CLOEXEC, protocol);
  tw::os::withhold_from_forks(opened);
  return opened;
}

int __wrap_accept(int listener, sockaddr* address, socklen_t* length) {
  const int accepted = ::accept4(listener, address, length, SOCK_CLOEXEC);
  tw::os::withhold_from_forks(accepted);
  return accepted;
}
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
