#include "launch/node_process.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <thread>

#include "base/error.hpp"
#include "node/meter.hpp"
#include "os/own_process.hpp"
#include "os/system_clock.hpp"
#include "storage/descriptor.hpp"

namespace tw::launch {
namespace {

constexpr int status_fd = 3;
constexpr std::size_t max_bulletin_bytes = 4096;
constexpr Duration time_to_leave = std::chrono::seconds{15};
constexpr Duration between_looks = std::chrono::milliseconds{10};

Duration to_duration(timeval time) {
  return std::chrono::seconds{time.tv_sec} + std::chrono::microseconds{time.tv_usec};
}

}  // namespace

pid_t spawn_self(std::vector<std::string> arguments, int descriptor, int its_number) {
  arguments.insert(arguments.begin(), "tagwarden");
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& argument) { return argument.data(); });

  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_adddup2(&files, descriptor, its_number);
  ::posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addclosefrom_np(&files, std::max(its_number, STDERR_FILENO) + 1);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);

  pid_t pid = 0;
  // As a service manager would, since the nodes may have been upgraded.
  const int failure =
      ::posix_spawn(&pid, os::installed_program().c_str(), &files, &attributes, argv.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&files);
  if (failure != 0) throw Error("cannot start `tagwarden {}`: {}", arguments.at(1), std::strerror(failure));
  return pid;
}

NodeProcess::NodeProcess(boost::asio::io_context& io, std::vector<std::string> arguments, Handlers handlers)
    : arguments_(std::move(arguments)),
      handlers_(std::move(handlers)),
      bulletins_(io),
      reader_(max_bulletin_bytes) {
  arguments_.push_back(fmt::format("--status-fd={}", status_fd));
}

NodeProcess::~NodeProcess() {
  if (!running()) return;
  // It takes the end of its pipe for that of this process, and stops its devices.
  boost::system::error_code ignored;
  std::ignore = bulletins_.close(ignored);
  signal(SIGCONT);
  for (Duration waited{}; waited < time_to_leave; waited += between_looks) {
    if (::waitpid(pid_, nullptr, WNOHANG) != 0) return;
    std::this_thread::sleep_for(between_looks);
  }
  signal(SIGKILL);
  ::waitpid(pid_, nullptr, 0);
}

void NodeProcess::start() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw Error("cannot start a node: {}", std::strerror(errno));
  bulletins_.assign(ends[0]);
  const storage::Descriptor far_end{ends[1]};
  pid_ = spawn_self(arguments_, far_end.get(), status_fd);
  read();
}

void NodeProcess::signal(int number) const {
  if (running()) ::kill(pid_, number);
}

Duration NodeProcess::cpu_time() const {
  clockid_t clock{};
  if (!running() || ::clock_getcpuclockid(pid_, &clock) != 0) return earlier_cpu_time_;
  return earlier_cpu_time_ + os::read_clock(clock);
}

shard::Counters NodeProcess::counters() const {
  shard::Counters total = earlier_counters_;
  total += counters_;
  return total;
}

void NodeProcess::read() {
  const std::span<std::uint8_t> space = reader_.space();
  const auto on_read = [this](boost::system::error_code error, std::size_t bytes) {
    if (error) return reap();  // The pipe closes as the process ends, after all that it had to say.
    reader_.filled(bytes);
    while (const auto frame = reader_.next()) {
      const auto bulletin = from_bytes<node::Bulletin>(*frame);
      if (const auto* counters = std::get_if<shard::Counters>(&bulletin)) {
        // Only a node that has restarted itself counts less than before.
        if (counters->batches < counters_.batches || counters->copy_bytes < counters_.copy_bytes)
          earlier_counters_ += counters_;
        counters_ = *counters;
      }
      handlers_.bulletin(bulletin);
    }
    note_peak_rss();
    read();
  };
  bulletins_.async_read_some(boost::asio::buffer(space.data(), space.size()), on_read);
}

void NodeProcess::note_peak_rss() { peak_rss_bytes_ = std::max(peak_rss_bytes_, node::peak_rss_bytes(pid_)); }

void NodeProcess::reap() {
  bulletins_.close();
  int status = 0;
  rusage usage{};
  while (::wait4(pid_, &status, 0, &usage) < 0 && errno == EINTR) continue;
  pid_ = 0;
  earlier_cpu_time_ += to_duration(usage.ru_utime) + to_duration(usage.ru_stime);
  earlier_counters_ += std::exchange(counters_, {});
  handlers_.exited(status);
}

std::string describe_exit(int wait_status) {
  if (WIFEXITED(wait_status)) return fmt::format("exit code {}", WEXITSTATUS(wait_status));
  return fmt::format("signal {} ({})", WTERMSIG(wait_status), ::strsignal(WTERMSIG(wait_status)));
}

}  // namespace tw::launch
