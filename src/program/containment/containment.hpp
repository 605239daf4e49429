#pragma once

// A federate that crashes or hangs would do the same on each copy that took over, so letting the process die
// is not enough. Instead the thread leaves the call by a jump, order::attempt reports a failure, and the
// shard commits a quarantine. The jump may leave a lock held or the heap damaged, so the process then
// restarts.

#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <span>
#include <thread>

#include "base/python_hooks.hpp"
#include "containment/appetite.hpp"
#include "containment/child_watch.hpp"
#include "containment/inquest.hpp"
#include "containment/legacy.hpp"
#include "containment/memory_gauge.hpp"
#include "containment/trap.hpp"
#include "model/shard_spec.hpp"

namespace tw::containment {

/// Traps crashes on guarded threads, and runs a watchdog that ends their calls if they take too much time or
/// memory. One for each process.
class Containment {
  struct Watch;

 public:
  /// While this lasts, the thread that made it is guarded.
  class Guard {
   public:
    /// With `beside_python`, time for which another thread keeps the GIL is not held against its calls into
    /// Python, and its waits for a turn count for little. `wake` is called while `Party::take_loss` has news.
    explicit Guard(Containment& owner, bool beside_python = false, std::function<void()> wake = {});
    ~Guard();
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;

    /// On this thread since the last call. If they lie untaken, the thread counts as stuck.
    static std::vector<Verdict> take_verdicts() { return Trap::take_verdicts(); }

   private:
    Containment& owner_;
    Trap trap_;
    ThreadStat stat_;
    Party party_;
    std::list<Watch>::iterator watch_;
  };

  Containment(Legacy& legacy, std::span<const ShardSpec* const> shards, abi::Interpreter* interpreter,
              bool realtime);

  /// For a shard that it was not made with. Any thread may call it.
  void watch_over(const ShardSpec& shard);

  Legacy& legacy() { return legacy_; }
  /// The main thread calls this a few times a second.
  void still_alive() { heard_ = true; }

 private:
  struct Watch {
    Trap& trap;
    Party& party;
    std::function<void()> wake;
    std::atomic<Duration::rep>& sleep_in_calls;
    clockid_t cpu_clock{};
    const ThreadStat& stat;
    // These two only if it is beside Python.
    const void* in_python = nullptr;
    storage::Descriptor system_call;
    std::uint64_t call = 0;
    Duration cpu_time{};  // At the last look.
    Duration running{};
    Duration blocked{};
    Duration stuck{};
    Appetite appetite;
    ChildWatch child;
  };

  void keep_watch(const std::stop_token& stop);
  /// Returns false if only a restart can free the thread.
  bool look_at(Watch& watch);
  [[nodiscard]] Appetite::Reading read_memory(const Watch& watch) const;
  /// How much of that time counts against a call whose thread is asleep.
  [[nodiscard]] Duration own_share(const Watch& watch, Duration sleep) const;
  [[nodiscard]] Duration time_limit(std::uint64_t call) const {
    return time_limits_.at(order::Calls::federate_of(call));
  }

  Legacy& legacy_;
  InterpreterLock* gil_;
  MemoryGauge memory_;
  std::map<FederateId, Duration> time_limits_;
  std::set<FederateId> in_python_;  // The devices. All other Python runs in children.
  std::atomic<bool> heard_ = false;
  std::mutex mutex_;
  std::condition_variable_any sleeper_;
  std::list<Watch> watches_;
  std::jthread watchdog_;
};

}  // namespace tw::containment
