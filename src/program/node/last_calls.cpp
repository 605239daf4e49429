#include "node/last_calls.hpp"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>
#include <future>
#include <map>
#include <thread>

#include "node/fail_safe_process.hpp"
#include "node/logging.hpp"
#include "order/user_code.hpp"
#include "os/forks.hpp"
#include "tagwarden/client_age.hpp"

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

void stop_device(const DeviceList::Device& device, DeviceState& state, const abi::Catalog& catalog) {
  const Duration give_up = boot_time() + longest_retry;
  while (const auto failure = order::attempt(device.spec.id, [&] {
           ++state.last_calls;
           const auto sink = order::instantiate({.federates = {device.spec}}, 0, *catalog.find(device.type));
           ++state.last_calls;
           sink->fail_safe();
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
void stop_in_turn(const DeviceTable& table, const Positions& devices, const abi::Catalog& catalog) {
  std::vector<std::future<void>> slow;
  for (const std::size_t position : devices) {
    auto call = std::async(std::launch::async, [&, position] {
      stop_device(table.list().devices[position], table.states()[position], catalog);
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

/// What a caller shares with its parent.
struct Cue {
  static std::shared_ptr<Cue> make() {
    void* memory = ::mmap(nullptr, sizeof(Cue), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::bad_alloc();
    return {new (memory) Cue, [](Cue* used) { ::munmap(used, sizeof(Cue)); }};
  }

  std::atomic<bool> node_has_ended = false;
  std::atomic<bool> has_loaded = false;
};

Positions running_among(const DeviceTable& table, Positions devices) {
  std::erase_if(devices, [&](std::size_t position) { return !table.states()[position].is_running(); });
  return devices;
}

bool has_socket_or_device_open() {
  constexpr unsigned of_null_and_random = 1;
  return std::ranges::any_of(std::filesystem::directory_iterator{"/proc/self/fd"}, [](const auto& entry) {
    const int number = std::stoi(entry.path().filename());
    struct stat file {};
    return number > STDERR_FILENO && ::fstat(number, &file) == 0 &&
           (S_ISSOCK(file.st_mode) || (S_ISCHR(file.st_mode) && major(file.st_rdev) != of_null_and_random));
  });
}

[[noreturn]] void run_caller(const DeviceTable& table, const Positions& devices, Cue& cue,
                             pid_t parent) noexcept {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) std::_Exit(0);
  std::error_code gone;
  const auto folder = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", node_folder_fd), gone);
  ::closefrom(STDERR_FILENO + 1);
  set_signals_for_sinks();
  const DeviceList& list = table.list();
  const DeviceList::Device& first = list.devices[devices.front()];
  Logging logging{list.node_name, false};
  try {
    const abi::Catalog catalog =
        load_again({std::ranges::find(list.modules, first.module, &LastStart::Module::id), 1}, folder);
    // A connection may be dead by the node's end, and a write to it would not say so.
    if (!cue.node_has_ended && has_socket_or_device_open())
      throw Error("it opens a socket or a device as it loads. Do that in the sink's `open`");
    cue.has_loaded = true;
    // Threads that the module has started must not work beside the node's.
    while (!cue.node_has_ended) ::raise(SIGSTOP);
    stop_in_turn(table, running_among(table, devices), catalog);
  } catch (const std::exception& error) {
    spdlog::error("its fail-safe process cannot load the module of {}{}: {}", first.spec.name,
                  cue.node_has_ended ? "" : " ahead of time, and will try when the node ends", error.what());
  }
  logging.finish();
  std::_Exit(0);
}

}  // namespace

/// A child that stops some devices of one module.
class LastCalls::Caller {
 public:
  Caller(const DeviceTable& table, Positions devices) : table_(table), devices_(std::move(devices)) {
    for (const std::size_t position : devices_)
      patience_ = std::clamp(table.list().devices[position].spec.time_limit, patience_, longest_patience);
  }

  /// One that could not load the module is not replaced.
  void stand_by() {
    has_stood_by_ = true;
    if (!runs() && cue_->has_loaded.exchange(false)) process_ = unstarted;
  }

  /// Has it make its calls. Returns false once it has ended, or has been killed for making no progress.
  bool tend() {
    cue_->node_has_ended = true;
    if (!runs()) return false;
    if (process_ > 0) ::kill(process_, SIGCONT);
    const bool has_loaded = cue_->has_loaded;
    std::uint64_t steps = has_loaded ? 1 : 0;
    for (const std::size_t position : devices_) steps += table_.states()[position].last_calls;
    idle_ = std::exchange(steps_, steps) == steps ? idle_ + between_looks_at_callers : Duration{};
    if (has_loaded ? idle_ <= patience_
                   : idle_ <= longest_patience && !running_among(table_, devices_).empty())
      return true;
    if (process_ > 0) ::kill(process_, SIGKILL);
    return false;
  }

  /// Any of the calls that were under way may have ruined the others, so each gets a process of its own.
  /// What a module got as it loaded beside the node may be of no use, so a standby has no last word.
  void pass_on_the_rest(std::deque<Positions>& waiting) const {
    if (devices_.size() == 1 && !has_stood_by_) return;
    Positions untried;
    for (const std::size_t position : running_among(table_, devices_)) {
      DeviceState& state = table_.states()[position];
      if (has_stood_by_ && state.given_up.exchange(false)) state.last_calls = 0;
      if (state.last_calls == 0) {
        untried.push_back(position);
      } else if (!state.given_up) {
        waiting.push_back({position});
      }
    }
    if (!untried.empty() && (has_stood_by_ || untried != devices_)) waiting.push_front(std::move(untried));
  }

 private:
  static constexpr pid_t unstarted = -1;  // As after a `fork` that failed.
  static constexpr pid_t ended = -2;

  /// Starts it, or looks at it.
  bool runs() {
    if (process_ == unstarted) {
      const pid_t parent = ::getpid();
      process_ = ::fork();
      if (process_ == 0) run_caller(table_, devices_, *cue_, parent);
    }
    if (process_ > 0 && ::waitpid(process_, nullptr, WNOHANG) != 0) process_ = ended;
    return process_ != ended;
  }

  const DeviceTable& table_;
  Positions devices_;
  std::shared_ptr<Cue> cue_ = Cue::make();
  Duration patience_ = shortest_patience;
  pid_t process_ = unstarted;
  bool has_stood_by_ = false;
  std::uint64_t steps_ = 0;
  Duration idle_{};
};

LastCalls::LastCalls(const DeviceTable& table) : table_(table) {
  std::map<CodeId, Positions> by_module;
  for (std::size_t position = 0; const DeviceList::Device& device : table.list().devices)
    by_module[device.module].push_back(position++);
  for (auto& [module, devices] : by_module) callers_.emplace_back(table, std::move(devices));
  stand_by();
}

LastCalls::~LastCalls() = default;

void LastCalls::stand_by() {
  for (Caller& caller : callers_) caller.stand_by();
}

void LastCalls::make() {
  std::deque<Positions> waiting;
  while (!waiting.empty() || !callers_.empty()) {
    for (; !waiting.empty() && callers_.size() < most_callers; waiting.pop_front())
      callers_.emplace_back(table_, std::move(waiting.front()));
    callers_.remove_if([&](Caller& caller) {
      if (caller.tend()) return false;
      caller.pass_on_the_rest(waiting);
      return true;
    });
    std::this_thread::sleep_for(between_looks_at_callers);
  }
}

}  // namespace tw::node
