#include "node/last_calls.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>
#include <future>
#include <list>
#include <map>
#include <thread>

#include "base/scratch_directory.hpp"
#include "module/load.hpp"
#include "node/fail_safe_process.hpp"
#include "node/logging.hpp"
#include "order/user_code.hpp"
#include "os/forks.hpp"
#include "tagwarden/client_age.hpp"
#include "tagwarden/client_line.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;

using Positions = std::vector<std::size_t>;

/// A device may need a moment to notice that the node has let go of it.
constexpr Duration longest_retry = 5s;
constexpr Duration between_retries = 50ms;
/// A call has its time limit, within these bounds. Loading the modules has the longer.
constexpr Duration shortest_patience = 5s;
constexpr Duration longest_patience = 60s;
constexpr Duration between_looks_at_callers = 5ms;
constexpr std::size_t most_callers = 16;

using Held = std::span<const folder::StoredModule>;
using Catalogs = std::map<CodeId, abi::Catalog>;

/// Where it is now.
std::filesystem::path node_folder() {
  std::error_code gone;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", node_folder_fd), gone);
}

void stop_device(const DeviceList::Device& device, DeviceState& state, const abi::Catalog& catalog) {
  const Duration give_up = boot_time() + longest_retry;
  while (const auto failure = order::attempt(device.spec.id, [&] {
           ++state.last_calls;
           const auto sink = order::instantiate({.federates = {device.spec}}, 0, *catalog.find(device.type));
           ++state.last_calls;
           sink->fail_safe();
           // Waiting for every acknowledgement would hold up the next device.
           detail::await_lines(detail::would_lose_bytes_if_closed);
         })) {
    if (boot_time() > give_up) {
      state.given_up = true;
      return spdlog::error("the last try to stop {} failed: {}", device.spec.name, failure->reason);
    }
    std::this_thread::sleep_for(between_retries);
  }
  std::fflush(nullptr);
  state.set_stopped();
}

/// They take turns, as when the node opens them.
void stop_in_turn(const DeviceTable& table, const Positions& devices, const Catalogs& catalogs) {
  std::vector<std::future<void>> slow;
  for (const std::size_t position : devices) {
    const DeviceList::Device& device = table.list().devices[position];
    if (catalogs.at(device.module).find(device.type) == nullptr) continue;
    auto call = std::async(std::launch::async, [&, position] {
      stop_device(device, table.states()[position], catalogs.at(device.module));
    });
    if (call.wait_for(slow.empty() ? first_opening_turn : later_opening_turn) == std::future_status::timeout)
      slow.push_back(std::move(call));
  }
}

void set_signals_for_sinks() {
  // A service manager sends the first three to all that is left of the service, and a write that fails brings
  // the others. Unlike a mask or SIG_IGN, a handler is not passed on to the programs that a sink starts.
  for (const int signal : {SIGHUP, SIGINT, SIGTERM, SIGPIPE, SIGXFSZ}) std::signal(signal, [](int) {});
  // A core dump would hold up the other devices.
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}) std::signal(signal, std::_Exit);
  os::cut_forks_loose();
  sigset_t empty;
  ::sigemptyset(&empty);
  ::pthread_sigmask(SIG_SETMASK, &empty, nullptr);
}

bool is_readable(const std::filesystem::path& folder, CodeId code) try {
  return folder::has_module(folder, code);
} catch (const std::exception&) {
  return false;
}

/// A module that cannot be loaded costs only its own devices their calls.
abi::Catalog load_for_last_calls(CodeId code, const std::filesystem::path& folder, Held held,
                                 std::optional<ScratchDirectory>& stand_in) try {
  const auto load_from = [code](const std::filesystem::path& place) {
    if (!folder::has_module(place, code))
      throw Error("{} has lost the code {}", place.string(), code_name(code));
    return module::load_for_devices(module::read_kept(folder::module_path(place, code)));
  };
  const auto copy = std::ranges::find(held, code, &folder::StoredModule::id);
  try {
    return load_from(folder);
  } catch (const std::exception&) {
    // The files may have gone while they were being loaded.
    if (copy == held.end() || is_readable(folder, code)) throw;
  }
  if (!stand_in) stand_in.emplace();
  folder::store_module(stand_in->path(), *copy);
  return load_from(stand_in->path());
} catch (const std::exception& error) {
  spdlog::error("its fail-safe process goes on without a module: {}", error.what());
  return {};
}

[[noreturn]] void run_caller(const DeviceTable& table, const Positions& devices, Held held) noexcept {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  const std::filesystem::path folder = node_folder();
  ::closefrom(STDERR_FILENO + 1);
  set_signals_for_sinks();
  Logging logging{table.list().node_name, false};
  std::optional<ScratchDirectory> stand_in;
  Catalogs catalogs;
  try {
    for (const std::size_t position : devices) {
      const CodeId code = table.list().devices[position].module;
      if (!catalogs.contains(code)) catalogs[code] = load_for_last_calls(code, folder, held, stand_in);
    }
    stop_in_turn(table, devices, catalogs);
  } catch (const std::exception& error) {
    spdlog::error("its fail-safe process cannot open the devices: {}", error.what());
  }
  stand_in.reset();
  logging.finish();
  std::_Exit(0);
}

/// A child that stops some devices.
class Caller {
 public:
  Caller(const DeviceTable& table, Positions devices, Held held)
      : table_(table), devices_(std::move(devices)), held_(held) {
    for (const std::size_t position : devices_)
      patience_ = std::clamp(table.list().devices[position].spec.time_limit, patience_, longest_patience);
  }

  /// Starts it or looks at it. Returns false once it has ended, or has been killed for making no progress.
  bool tend() {
    if (process_ < 0) process_ = ::fork();
    if (process_ == 0) run_caller(table_, devices_, held_);
    if (process_ > 0 && ::waitpid(process_, nullptr, WNOHANG) != 0) return false;
    const std::uint64_t calls = count_calls();
    idle_ = std::exchange(calls_, calls) == calls ? idle_ + between_looks_at_callers : Duration{};
    if (idle_ <= (calls == calls_before_ ? longest_patience : patience_)) return true;
    if (process_ > 0) ::kill(process_, SIGKILL);
    return false;
  }

  /// Any of the calls that were under way may have ruined the others, so each gets a process of its own.
  void pass_on_the_rest(std::deque<Positions>& waiting) const {
    if (devices_.size() == 1) return;
    Positions untried;
    for (const std::size_t position : devices_) {
      const DeviceState& state = table_.states()[position];
      if (state.last_calls == 0) {
        untried.push_back(position);
      } else if (state.is_running() && !state.given_up) {
        waiting.push_back({position});
      }
    }
    if (!untried.empty() && untried != devices_) waiting.push_front(std::move(untried));
  }

 private:
  [[nodiscard]] std::uint64_t count_calls() const {
    std::uint64_t calls = 0;
    for (const std::size_t position : devices_) calls += table_.states()[position].last_calls;
    return calls;
  }

  const DeviceTable& table_;
  Positions devices_;
  Held held_;
  Duration patience_ = shortest_patience;
  pid_t process_ = -1;
  const std::uint64_t calls_before_ = count_calls();
  std::uint64_t calls_ = calls_before_;
  Duration idle_{};
};

}  // namespace

std::vector<folder::StoredModule> read_device_modules(const DeviceList& list) {
  std::vector<folder::StoredModule> modules;
  for (const DeviceList::Device& device : list.devices) {
    if (std::ranges::count(modules, device.module, &folder::StoredModule::id) > 0) continue;
    if (is_readable(node_folder(), device.module))
      modules.push_back(folder::read_module(node_folder(), device.module).value());
  }
  return modules;
}

void make_last_calls(const DeviceTable& table, Held held) {
  std::deque<Positions> waiting{table.running()};
  std::list<Caller> callers;
  while (!waiting.empty() || !callers.empty()) {
    for (; !waiting.empty() && callers.size() < most_callers; waiting.pop_front())
      callers.emplace_back(table, std::move(waiting.front()), held);
    callers.remove_if([&](Caller& caller) {
      if (caller.tend()) return false;
      caller.pass_on_the_rest(waiting);
      return true;
    });
    std::this_thread::sleep_for(between_looks_at_callers);
  }
}

}  // namespace tw::node
