#pragma once

#include <pthread.h>

#include <atomic>
#include <csignal>
#include <vector>

#include "containment/legacy.hpp"
#include "containment/signal_stack.hpp"
#include "order/user_code.hpp"

namespace tw::containment {

/// While this lasts, a call into the module that crashes or calls exit on the thread that made it is
/// abandoned.
class Trap {
 public:
  /// Once, before any module is loaded. `legacy` lasts as long as the process has other threads.
  static void prepare(Legacy& legacy);
  /// Once, before any trap is made.
  static void install(abi::Interpreter* interpreter);

  explicit Trap(Legacy& legacy);
  ~Trap();
  Trap(const Trap&) = delete;
  Trap& operator=(const Trap&) = delete;

  /// Those of the calling thread's trap.
  static std::vector<Verdict> take_verdicts();
  /// Returns only if the calling thread has no trap, or is not in the module.
  static void spring(Offence offence, const void* place);

  // These are for another thread.
  [[nodiscard]] std::uint64_t current_call() const { return calls_.current.load(std::memory_order_relaxed); }
  [[nodiscard]] bool has_verdicts() const { return untaken_ > 0; }
  /// Abandons that call, if it is still going on. Unless the thread is `asleep`, this tries for a while to
  /// catch it outside the allocator. `place` is given if the offence was on another thread.
  void interrupt(std::uint64_t call, Offence offence, bool asleep, const void* place = nullptr);
  /// Asks a call into Python to end by an exception, which leaves the process sound.
  void interrupt_python(std::uint64_t call);

 private:
  static void on_crash(int signal, siginfo_t* info, void* context);
  static void on_interrupt(int signal, siginfo_t* info, void* context);

  Legacy& legacy_;
  order::Calls& calls_ = order::calls;
  pthread_t thread_ = ::pthread_self();
  pid_t process_ = ::getpid();
  SignalStack signal_stack_;
  std::vector<Verdict> verdicts_;  // Of a fixed size.
  std::atomic<std::size_t> untaken_ = 0;
  std::atomic<std::uint64_t> doomed_call_ = 0;
  std::atomic<Offence> doomed_for_ = Offence::spun;
  std::atomic<const void*> doomed_at_ = nullptr;
  std::atomic<bool> wherever_ = false;
};

}  // namespace tw::containment
