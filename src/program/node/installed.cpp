#include "node/installed.hpp"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <sstream>

#include "base/error.hpp"
#include "os/own_process.hpp"
#include "storage/descriptor.hpp"

namespace tw::node {
namespace {

/// What the program prints first, or nothing if it is silent for long.
std::string first_words_of(std::vector<std::string> command) {
  constexpr int patience_ms = 10'000;
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw Error("cannot make a pipe: {}", std::strerror(errno));
  const storage::Descriptor output{ends[0]};
  pid_t process = 0;
  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO})
    ::posix_spawn_file_actions_adddup2(&files, ends[1], stream);
  ::posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  const int failure = ::posix_spawn(&process, command.front().c_str(), &files, nullptr,
                                    os::pointers_to(command).data(), environ);
  ::posix_spawn_file_actions_destroy(&files);
  ::close(ends[1]);
  if (failure != 0) throw Error("cannot run {}: {}", command.front(), std::strerror(failure));

  std::string words;
  pollfd readable{.fd = output.get(), .events = POLLIN};
  for (char letter = 0; words.size() < 256; words += letter) {
    int ready = 0;
    while ((ready = ::poll(&readable, 1, patience_ms)) < 0 && errno == EINTR) continue;
    if (ready != 1 || ::read(output.get(), &letter, 1) != 1 || letter == '\n') break;
  }
  ::kill(process, SIGKILL);
  while (::waitpid(process, nullptr, 0) < 0 && errno == EINTR) continue;
  return words;
}

}  // namespace

std::string describe_own_build() {
  const Build& own = own_build();
  return fmt::format("{} {} {}", own.version, own.levels.lowest, own.levels.highest);
}

protocol::Installed examine_installed() {
  const std::string& program = os::installed_program();
  if (std::error_code missing; std::filesystem::equivalent(program, os::own_program, missing))
    return {own_build(), true};
  const std::string said = first_words_of({program, "--levels"});
  Build build;
  if (std::istringstream{said} >> build.version >> build.levels.lowest >> build.levels.highest)
    return {build};
  throw Error("{} does not say which levels it has, but \"{}\"", program, said);
}

}  // namespace tw::node
