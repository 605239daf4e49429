#include "node/fail_safe_process.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>

#include "base/error.hpp"
#include "node/logging.hpp"
#include "os/forks.hpp"
#include "os/own_process.hpp"

namespace tw::node {

FailSafeProcess::FailSafeProcess(DeviceList devices, const std::filesystem::path& folder,
                                 const containment::Legacy& legacy)
    : legacy_(legacy),
      folder_lock_(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)),
      table_(std::move(devices)) {
  if (!folder_lock_) throw Error("cannot open {}: {}", folder.string(), std::strerror(errno));
  os::withhold_from_forks(folder_lock_.get());
  if (const int error = start()) throw Error("cannot start a fail-safe process: {}", std::strerror(error));
}

FailSafeProcess::~FailSafeProcess() {
  if (std::ranges::any_of(states(), &DeviceState::is_running) || !lives()) return;
  ::kill(process_, SIGKILL);
  ::waitpid(process_, nullptr, 0);
}

bool FailSafeProcess::take_devices() const { return ::flock(folder_lock_.get(), LOCK_EX | LOCK_NB) == 0; }

bool FailSafeProcess::lives() const { return process_ != 0 && ::waitpid(process_, nullptr, WNOHANG) == 0; }

void FailSafeProcess::replace_if_dead() {
  if (lives()) return;
  process_ = 0;
  if (const int error = start()) {
    spdlog::warn("its fail-safe process has died, and no other can be started: {}", std::strerror(error));
  } else {
    spdlog::warn("its fail-safe process has died, and has been replaced");
  }
}

int FailSafeProcess::start() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return errno;
  const storage::Descriptor far_end{ends[0]};
  pipe_ = storage::Descriptor{ends[1]};
  os::withhold_from_forks(pipe_.get());

  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_addfchdir_np(&files, legacy_.first_folder().get());
  std::vector<storage::Descriptor> copies;  // Out of the way of the numbers that they are given.
  for (const auto& [from, to] : {std::pair{table_.file().get(), device_table_fd},
                                 {far_end.get(), node_pipe_fd},
                                 {folder_lock_.get(), node_folder_fd}}) {
    copies.emplace_back(::fcntl(from, F_DUPFD_CLOEXEC, node_folder_fd + 1));
    if (!copies.back()) break;
    ::posix_spawn_file_actions_adddup2(&files, copies.back().get(), to);
  }
  ::posix_spawn_file_actions_addclosefrom_np(&files, node_folder_fd + 1);  // It must keep no device open.

  // Nothing that is sent to the node's group, terminal or service ends it, but for SIGKILL.
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t all;
  ::sigfillset(&all);
  ::posix_spawnattr_setsigmask(&attributes, &all);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);

  std::vector<std::string> arguments{fail_safe_process_name, table_.list().node_name};
  const int error = copies.back()
                        ? ::posix_spawn(&process_, os::own_program, &files, &attributes,
                                        os::pointers_to(arguments).data(), legacy_.first_environment())
                        : EMFILE;
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&files);
  return error;
}

}  // namespace tw::node
