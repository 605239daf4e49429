#include "os/cut_files.hpp"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <csignal>
#include <cstdint>
#include <string_view>
#include <tuple>

namespace tw::os {
namespace {

/// The file in a line of /proc/self/maps, if that line has `address`.
std::string_view file_at(std::uintptr_t address, std::string_view line) {
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;
  const char* const dash = std::from_chars(line.begin(), line.end(), begin, 16).ptr;
  std::from_chars(dash + 1, line.end(), end, 16);
  const std::size_t path = line.find('/');
  return begin <= address && address < end && path != std::string_view::npos ? line.substr(path) : "";
}

// It allocates nothing, since the fault may have come at any point.
void on_bus_error(int signal, siginfo_t* info, void* /*context*/) {
  const int maps = info->si_code == BUS_ADRERR ? ::open("/proc/self/maps", O_RDONLY | O_CLOEXEC) : -1;
  std::array<char, 4096> line{};
  for (std::size_t size = 0; size < line.size() && ::read(maps, &line[size], 1) == 1;) {
    if (line[size++] != '\n') continue;
    const std::string_view file =
        file_at(reinterpret_cast<std::uintptr_t>(info->si_addr), {line.data(), size - 1});
    size = 0;
    if (file.empty()) continue;
    for (const std::string_view text : {{"tagwarden: "}, file, {" is cut short, or cannot be read\n"}})
      std::ignore = ::write(STDERR_FILENO, text.data(), text.size());
    ::syscall(SYS_exit_group, 1);  // The program has an `_exit` of its own, which a handler may not call.
  }
  std::signal(signal, SIG_DFL);  // SA_RESETHAND would not do, since a later handler may call this one.
  ::raise(signal);
}

}  // namespace

void name_files_that_are_cut_short() {
  struct sigaction action {};
  action.sa_sigaction = on_bus_error;
  action.sa_flags = SA_SIGINFO;
  ::sigaction(SIGBUS, &action, nullptr);
}

}  // namespace tw::os
