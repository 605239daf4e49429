// The fail-safe process, while its node lives.
//
// A node that hangs is killed before its devices are opened again: it may hold them exclusively, and could
// wake in the middle of a command. But only a device that has lapsed and is not stopped is a reason for that.

#include <poll.h>
#include <sys/prctl.h>

#include <csignal>
#include <fstream>

#include "node/fail_safe_process.hpp"
#include "node/last_calls.hpp"
#include "node/logging.hpp"
#include "tagwarden/client_age.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;

// Time is counted in looks, so a pause of the whole host or container counts for next to nothing.
constexpr Duration between_looks_at_node = 50ms;
/// How long a device may be overdue while the kernel runs none of the node's code.
constexpr Duration longest_freeze = 1s;
/// A node that can run may only be starved, and then a new process would do no better.
constexpr Duration longest_neglect = 10s;
/// The node itself names a fail-safe that hangs, which in Python can take this many of its time limits.
constexpr int most_time_limits = 10;

/// Whether it is stopped, held by a debugger, writing a core dump or stuck in its exit.
bool is_frozen(pid_t process) {
  std::ifstream status{fmt::format("/proc/{}/status", process)};
  for (std::string line; std::getline(status, line);) {
    for (const char* sign : {"State:\tT", "State:\tt", "State:\tZ", "CoreDumping:\t1"}) {
      if (line.starts_with(sign)) return true;
    }
  }
  return false;
}

/// A process that the node has cloned may keep the pipe open, so it also asks who its parent is.
bool ends_within(pid_t node, Duration wait) {
  pollfd end{.fd = node_pipe_fd, .events = POLLIN, .revents = 0};
  return ::poll(&end, 1, static_cast<int>(wait / 1ms)) > 0 || ::getppid() != node;
}

/// Returns once the node has ended, or with the reason why it must.
std::optional<std::string> watch_node(const DeviceTable& table) {
  const pid_t node = table.list().node_process;
  std::vector<Duration> overdue(table.states().size());
  Duration frozen{};
  while (!ends_within(node, between_looks_at_node)) {
    const Duration now = boot_time();
    for (std::size_t position = 0; position < overdue.size(); ++position) {
      const DeviceState& state = table.states()[position];
      overdue[position] = state.is_overdue(now) ? overdue[position] + between_looks_at_node : Duration{};
      const FederateSpec& spec = table.list().devices[position].spec;
      const Duration excess = overdue[position] - longest_neglect;
      if (excess > Duration{} && (!state.is_stopping() || excess / most_time_limits > spec.time_limit))
        return fmt::format("it hung while {} was owed its fail-safe", spec.name);
    }
    const auto worst = std::ranges::max_element(overdue);
    frozen = *worst > Duration{} && is_frozen(node) ? frozen + between_looks_at_node : Duration{};
    if (frozen > longest_freeze) {
      return fmt::format("it was frozen while {} was owed its fail-safe",
                         table.list().devices[worst - overdue.begin()].spec.name);
    }
  }
  return std::nullopt;
}

}  // namespace

int run_fail_safe_process() {
  ::prctl(PR_SET_NAME, fail_safe_process_name);
  const DeviceTable table{storage::Descriptor{device_table_fd}};
  const DeviceList& list = table.list();
  const std::vector<folder::StoredModule> modules = read_device_modules(list);
  const std::optional<std::string> why_killed = watch_node(table);
  if (why_killed) {
    ::kill(list.node_process, SIGKILL);
    ends_within(list.node_process, longest_freeze);  // A thread may be stuck in the kernel for good.
  }
  const std::size_t running = table.running().size();
  if (running == 0 && !why_killed) return 0;
  make_last_calls(table, modules);

  // Only now, since the log has a thread, and the last calls fork.
  Logging logging{list.node_name, false};
  if (why_killed) spdlog::error("the node was killed, since {}", *why_killed);
  const std::vector<std::size_t> left = table.running();
  spdlog::warn("its fail-safe process has stopped {} of the {} devices that the node left running",
               running - left.size(), running);
  for (const std::size_t position : left)
    spdlog::error("{} could not be stopped, and may still be running", list.devices[position].spec.name);
  logging.finish();
  std::_Exit(left.empty() ? 0 : 1);
}

}  // namespace tw::node
