#include "client/stop_command.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <sstream>
#include <utility>

#include "tagwarden/client_age.hpp"
#include "tagwarden/client_error.hpp"

namespace tw::client {
namespace {

constexpr Duration after_failure = std::chrono::milliseconds{250};
/// It doubles with each run that is under way.
constexpr Duration beside_slow_run = std::chrono::seconds{1};

/// With all that it has started.
void end_run(pid_t process) {
  if (process <= 0) return;
  ::kill(-process, SIGKILL);
  ::waitpid(process, nullptr, 0);
}

bool is_program(const std::filesystem::path& file) {
  std::error_code unknown;
  return is_regular_file(file, unknown) && ::access(file.c_str(), X_OK) == 0;
}

std::string find_program(const std::filesystem::path& name) {
  if (name.has_parent_path() && is_program(name)) return absolute(name);
  const char* const path = std::getenv("PATH");  // NOLINT(concurrency-mt-unsafe)
  std::istringstream folders{name.has_parent_path() ? "" : path != nullptr ? path : "/usr/bin:/bin"};
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (is_program(folder / name)) return absolute(folder / name);
  }
  throw ClientError(fmt::format(
      "a device's command begins with \"{}\", which is no program that can be run. Give each argument apart",
      name.string()));
}

}  // namespace

StopCommand::StopCommand(std::vector<std::string> words)
    : words_(std::move(words)), program_(find_program(words_.at(0))) {
  for (std::string& word : words_) arguments_.push_back(word.data());
  arguments_.push_back(nullptr);
  // Any of the program's descriptors may be a device's line, or hold a lock. A word on its stderr would
  // end the command, or hold it up, once the reader of that has gone or stands.
  ::posix_spawn_file_actions_init(&files_);
  ::posix_spawn_file_actions_addopen(&files_, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addopen(&files_, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  ::posix_spawn_file_actions_adddup2(&files_, STDOUT_FILENO, STDERR_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&files_, STDERR_FILENO + 1);
  // In a session of its own, what is sent to the program's group or terminal does not reach it.
  ::posix_spawnattr_init(&attributes_);
  ::posix_spawnattr_setflags(&attributes_,
                             POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes_, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes_, &signals);
}

StopCommand::~StopCommand() {
  ::posix_spawnattr_destroy(&attributes_);
  ::posix_spawn_file_actions_destroy(&files_);
}

pid_t StopCommand::start() const {
  pid_t process = -1;
  return ::posix_spawn(&process, program_.c_str(), &files_, &attributes_, arguments_.data(), environ) == 0
             ? process
             : -1;
}

bool StopRuns::advance() {
  bool has_worked = false;
  for (pid_t& process : running_) {
    // A program that reaps or ignores all its children takes the status away, and that leaves it 0.
    int status = 0;
    if (process == 0 || ::waitpid(process, &status, WNOHANG) == 0) continue;
    process = 0;
    has_worked = has_worked || status == 0;
    if (status != 0) note_failure();
  }
  if (has_worked) {
    std::ranges::for_each(std::exchange(running_, {}), end_run);
    return true;
  }
  if (boot_time() < due_) return false;
  const pid_t process = command_->start();
  if (std::ranges::count(running_, 0) == 0) end_run(std::exchange(running_.front(), 0));
  const auto free = std::ranges::remove(running_, 0);
  std::ranges::fill(free, 0);
  free.front() = std::max(process, 0);
  due_ = boot_time() + beside_slow_run * (1U << (running_.size() - free.size()));
  if (process < 0) note_failure();
  return false;
}

void StopRuns::note_failure() {
  has_failed_ = true;
  due_ = std::min(due_, boot_time() + after_failure);
}

}  // namespace tw::client
