#include "containment/containment.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "order/sleep_in_calls.hpp"
#include "os/priority.hpp"
#include "os/system_clock.hpp"

namespace tw::containment {
namespace {

using namespace std::chrono_literals;

// Time is counted in the watchdog's own ticks, so a pause of the process or the host counts for next to
// nothing.
constexpr Duration tick = 50ms;
/// A thread that is blocked this long after a jump waits for a lock that the abandoned call held.
constexpr Duration longest_stuck = 500ms;
/// The same for the main thread, which would see to an orderly restart.
constexpr Duration longest_silence = 4s;
/// Python code gets this long to heed an exception before it is abandoned like any other.
constexpr Duration python_grace = 1s;
/// Waits for a turn with the GIL pass this much more slowly. A call that polls for ever does little else.
constexpr int turn_discount = 10;

storage::Descriptor open_to_read(const char* path) {
  return storage::Descriptor{::open(path, O_RDONLY | O_CLOEXEC)};
}

/// Whether the thread sleeps on the GIL, or has just woken, as such a thread does every 5 ms.
bool awaits_turn(const storage::Descriptor& system_call, const InterpreterLock& gil) {
  std::array<char, 64> start{};
  std::ignore = ::pread(system_call.get(), start.data(), start.size() - 1, 0);
  if (std::string_view{start.data()}.starts_with("running")) return true;
  char* arguments = nullptr;
  return std::strtol(start.data(), &arguments, 10) == SYS_futex &&
         gil.has_futex(std::strtoul(arguments, nullptr, 16));
}

}  // namespace

Containment::Guard::Guard(Containment& owner, bool beside_python, std::function<void()> wake)
    : owner_(owner), trap_(owner.legacy_), party_(trap_, stat_) {
  clockid_t cpu_clock{};
  ::pthread_getcpuclockid(::pthread_self(), &cpu_clock);
  const void* const in_python = beside_python && owner.gil_ != nullptr ? owner.gil_->enrol() : nullptr;
  const std::lock_guard lock{owner.mutex_};
  watch_ = owner.watches_.insert(
      owner.watches_.end(),
      {trap_, party_, std::move(wake), order::sleep_in_calls, cpu_clock, stat_, in_python,
       in_python != nullptr ? open_to_read("/proc/thread-self/syscall") : storage::Descriptor{-1}});
}

Containment::Guard::~Guard() {
  const std::lock_guard lock{owner_.mutex_};
  owner_.watches_.erase(watch_);
}

void Containment::watch_over(const ShardSpec& shard) {
  const std::lock_guard lock{mutex_};
  for (const FederateSpec& federate : shard.federates) {
    time_limits_[federate.id] = federate.time_limit;
    if (shard.types[federate.type].python && federate.command_period != Duration{})
      in_python_.insert(federate.id);
  }
}

Containment::Containment(Legacy& legacy, std::span<const ShardSpec* const> shards,
                         abi::Interpreter* interpreter, bool realtime)
    : legacy_(legacy), gil_(dynamic_cast<InterpreterLock*>(interpreter)) {
  for (const ShardSpec* shard : shards) watch_over(*shard);
  Trap::install(interpreter);
  watchdog_ = std::jthread{[this, realtime](const std::stop_token& stop) {
    ::pthread_setname_np(::pthread_self(), "watchdog");
    if (realtime) os::set_priority(os::Priority::sync);  // Or a spinning worker could keep it from running.
    keep_watch(stop);
  }};
}

// Nothing here allocates, since an abandoned call may hold the allocator's lock.
void Containment::keep_watch(const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  for (Duration silence{}; !sleeper_.wait_for(lock, stop, tick, [&] { return stop.stop_requested(); });) {
    const bool sound = std::ranges::all_of(watches_, [this](Watch& watch) { return look_at(watch); });
    silence = heard_.exchange(false) || !legacy_.tainted() ? Duration{} : silence + tick;
    if (sound && silence <= longest_silence) continue;
    lock.unlock();  // The last duty may need new threads, with guards.
    legacy_.restart();
  }
}

Duration Containment::own_share(const Watch& watch, Duration sleep) const {
  if (watch.in_python == nullptr || !in_python_.contains(order::Calls::federate_of(watch.call))) return sleep;
  if (gil_->is_kept_from(watch.in_python)) return {};
  return awaits_turn(watch.system_call, *gil_) ? sleep / turn_discount : sleep;
}

Appetite::Reading Containment::read_memory(const Watch& watch) const {
  rusage process{};
  ::getrusage(RUSAGE_SELF, &process);
  return {memory_.held(), process.ru_minflt,
          watch.stat.page_faults() + page_faults_of_helpers(order::Calls::federate_of(watch.call))};
}

bool Containment::look_at(Watch& watch) {
  // This may allocate. If it gets stuck, the thread that was lost restarts the process.
  if (watch.wake && watch.party.has_loss()) watch.wake();
  const std::uint64_t call = watch.trap.current_call();
  if (call == 0) {
    watch.stuck = watch.trap.has_verdicts() && watch.stat.is_asleep() ? watch.stuck + tick : Duration{};
    return watch.stuck <= longest_stuck;
  }
  const Duration cpu_time = os::read_clock(watch.cpu_clock);
  const Duration used = cpu_time - std::exchange(watch.cpu_time, cpu_time);
  const bool asleep = watch.stat.is_asleep();
  // From the last look to the next.
  if (asleep && watch.trap.current_call() == call) watch.sleep_in_calls += (2 * tick).count();
  if (watch.child.look(tick, time_limit(call), memory_)) return true;
  if (std::exchange(watch.call, call) != call) {
    watch.running = watch.blocked = {};
    watch.appetite = Appetite{read_memory(watch)};
    return true;
  }
  const Duration running = std::min(used, tick);
  watch.running += running;
  if (asleep) watch.blocked += own_share(watch, tick - running);

  watch.appetite.note(read_memory(watch));
  if (watch.appetite.is_growing()) {
    const std::int64_t room = memory_.room();
    // What an abandoned call took is not given back, so this one is not to blame for the lack.
    if (legacy_.tainted() && watch.appetite.would_exhaust(room)) return false;
    if (watch.appetite.runs_away_with(room)) {
      watch.trap.interrupt(call, Offence::hoarded, asleep);
      // Only a restart stops threads of the federate's own.
      return !legacy_.tainted() || page_faults_of_helpers(order::Calls::federate_of(call)) == 0;
    }
  }
  if (is_inquest_open()) {
    if (watch.running + watch.blocked > time_limit(call)) watch.party.note_overdue(call);
    return true;
  }
  // This call may be waiting for a lock that an abandoned one holds, and then it is not to blame.
  if (legacy_.tainted() && watch.blocked > std::min(longest_stuck, time_limit(call) / 2)) return false;
  if (watch.running + watch.blocked <= time_limit(call)) return true;
  if (in_python_.contains(order::Calls::federate_of(call)) &&
      watch.running + watch.blocked - time_limit(call) <= python_grace) {
    watch.trap.interrupt_python(call);
  } else {
    watch.trap.interrupt(call, watch.blocked > watch.running ? Offence::blocked : Offence::spun, asleep);
  }
  return true;
}

}  // namespace tw::containment
