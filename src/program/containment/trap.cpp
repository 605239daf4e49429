#include "containment/trap.hpp"

#include <dlfcn.h>
#include <sys/syscall.h>
#include <ucontext.h>

#include <algorithm>
#include <array>
#include <thread>

#include "containment/c_library.hpp"
#include "containment/offspring.hpp"

namespace tw::containment {
namespace {

using namespace std::chrono_literals;

constexpr std::array crash_signals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT};
/// Like the real-time signals, these end a process that has no use for them.
constexpr std::array stray_signals{SIGQUIT, SIGUSR1, SIGUSR2, SIGALRM, SIGVTALRM, SIGPROF,
                                   SIGXCPU, SIGXFSZ, SIGIO,   SIGPWR,  SIGSTKFLT};
/// The thread sanitizer holds most other signals back until the thread calls the C library.
constexpr int interrupt_signal = SIGSYS;
/// Past this many in one round of the loop, the process restarts at once.
constexpr std::size_t most_verdicts = 4096;
constexpr int careful_tries = 200;
/// An orderly restart that takes longer is waiting for the thread that was lost.
constexpr auto longest_restart = 20s;

/// A fault that the module's own handler is looking at.
struct Offer {
  int signal = 0;
  const void* place = nullptr;
  const void* context = nullptr;
  bool refused = false;
};

constinit thread_local Trap* own_trap = nullptr;
constinit thread_local Offer offer;
std::atomic<pid_t> guarded_process = 0;  // A child that the module has forked has a copy of all this.
Legacy* process_legacy = nullptr;
abi::Interpreter* process_interpreter = nullptr;
std::array<sighandler_t, NSIG> handlers_before_modules;
std::array<struct sigaction, NSIG> earlier_actions;
dl_find_object allocator;  // The library that has malloc.

const void* place_of(const ucontext_t& context) {
#ifdef __aarch64__
  return std::bit_cast<const void*>(context.uc_mcontext.pc);
#else
  return std::bit_cast<const void*>(context.uc_mcontext.gregs[REG_RIP]);
#endif
}

/// A jump out of a handler does not put the signal mask back.
void spring_from_handler(Offence offence, const ucontext_t& context) {
  ::pthread_sigmask(SIG_SETMASK, &context.uc_sigmask, nullptr);
  Trap::spring(offence, place_of(context));
}

Offence offence_of(int signal) {
  if (signal == SIGABRT) return Offence::aborted;
  return signal == SIGSEGV || signal == SIGBUS ? Offence::bad_access : Offence::bad_instruction;
}

void handle(int signal, void (*handler)(int, siginfo_t*, void*)) {
  struct sigaction action {};
  action.sa_sigaction = handler;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
  ::sigaction(signal, &action, &earlier_actions.at(signal));
}

/// Returns only if nobody answers for the calling thread.
void abandon_thread(Offence offence, const void* place) {
  Guardian* const guardian = own_guardian();
  if (guardian == nullptr || guarded_process != ::getpid()) return;
  order::memory_suspect = true;
  process_legacy->taint();
  guardian->lose_thread(offence, place);
  std::this_thread::sleep_for(longest_restart);
  process_legacy->restart();
}

/// The calling thread is about to end the process.
void do_last_duty() {
  LastDuty* const duty = guarded_process == ::getpid() ? process_legacy->last_duty() : nullptr;
  if (duty == nullptr) return;
  order::memory_suspect = true;
  if (process_interpreter != nullptr) process_interpreter->abandon("");  // The duty may need the GIL.
  duty->discharge();
}

/// Returns only if the process is to end.
void lose_thread(int signal, const void* place) {
  abandon_thread(offence_of(signal), place);
  if (guarded_process == ::getpid() && process_legacy->tainted()) process_legacy->restart();
}

sighandler_t handler_of(int signal) {
  struct sigaction action {};
  c_library().set_action(signal, nullptr, &action);
  return action.sa_handler;
}

bool has_handler(const struct sigaction& action) {
  return action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN;
}

void call(const struct sigaction& action, int signal, siginfo_t* info, void* context) {
  (action.sa_flags & SA_SIGINFO) != 0 ? action.sa_sigaction(signal, info, context)
                                      : action.sa_handler(signal);
}

/// The kernel spares the first process of a container those signals for which it has no handler.
bool dies_by_default() { return ::getpid() != 1; }

void leave_unhandled(int signal, sighandler_t disposition) {
  struct sigaction action {};
  action.sa_handler = disposition;
  c_library().set_action(signal, &action, nullptr);  // A sanitizer's `signal` would call our `sigaction`.
}

void raise_by_default(int signal) {
  constexpr int signalled = 128;  // As a shell reports it.
  if (!dies_by_default()) ::syscall(SYS_exit_group, signalled + signal);
  leave_unhandled(signal, SIG_DFL);
  c_library().raise(signal);
}

/// Returns the calling thread's mask from before.
sigset_t let_in(int signal) {
  sigset_t one;
  ::sigemptyset(&one);
  ::sigaddset(&one, signal);
  sigset_t before;
  c_library().pthread_sigmask(SIG_UNBLOCK, &one, &before);
  return before;
}

/// An earlier handler may report it, but the process cannot go on after its last duty.
void die_of(int signal, siginfo_t* info, void* context) {
  if (has_handler(earlier_actions.at(signal))) call(earlier_actions.at(signal), signal, info, context);
  raise_by_default(signal);
}

/// Only the first from outside counts. A later one could hold up the very thread that the duty waits for.
void on_crash_from_outside(int signal, siginfo_t* info, void* context) {
  static constinit std::atomic<bool> ending = false;
  if (guarded_process == ::getpid() && ending.exchange(true)) return;
  // Or the next would go to another thread, and could cut short a fail-safe's wait for its device.
  const sigset_t mask = let_in(signal);
  do_last_duty();
  c_library().pthread_sigmask(SIG_SETMASK, &mask, nullptr);
  die_of(signal, info, context);
}

/// Only the first counts. A later one could hold up the very thread that the last duty waits for.
/// The thread must not go on: it could pass a failed write, or start a device after its fail-safe.
void on_stray_signal(int signal) {
  static constinit std::atomic<bool> ending = false;
  if (guarded_process == ::getpid()) {
    if (ending.exchange(true)) return;
    leave_unhandled(signal, SIG_IGN);  // Or it would cut short a fail-safe's wait for its device.
  }
  do_last_duty();
  raise_by_default(signal);
}

void handle_if_stray(int signal) {
  const bool stray =
      std::ranges::count(stray_signals, signal) > 0 || (signal >= SIGRTMIN && signal <= SIGRTMAX);
  if (!stray || guarded_process != ::getpid() || !dies_by_default() || handler_of(signal) != SIG_DFL) return;
  struct sigaction action {};
  action.sa_handler = on_stray_signal;
  action.sa_flags = SA_ONSTACK | SA_RESTART;
  c_library().set_action(signal, &action, nullptr);
}

/// A stray signal looks free, or a library that has a use for it might leave it alone, or pass it on to us.
sighandler_t as_shown(sighandler_t handler) { return handler == on_stray_signal ? SIG_DFL : handler; }

/// Whether the module has set a handler that may deal with such a fault, as a JVM's does with a null check.
bool module_may_handle(int signal) {
  const struct sigaction& earlier = earlier_actions.at(signal);
  return has_handler(earlier) && earlier.sa_handler != handlers_before_modules.at(signal) &&
         (earlier.sa_flags & SA_RESETHAND) == 0;
}

/// A handler that has left the signal stack by a jump has dealt with its fault.
bool is_in_offer() {
  stack_t stack{};
  return offer.signal != 0 && (::sigaltstack(nullptr, &stack) != 0 || stack.ss_flags != 0);
}

void take_back_offer() {
  if (std::exchange(offer.refused, true)) return;
  lose_thread(offer.signal, offer.place);
  do_last_duty();
}

/// A handler that gives up replaces itself, or the handler of the signal that it will end the process with.
/// Returns whether to make the change: one that only sets itself again would replace the trap's.
bool heed_new_handler(int signal, sighandler_t handler) {
  if (!is_in_offer() || std::ranges::count(crash_signals, signal) == 0) return true;
  const struct sigaction& earlier = earlier_actions.at(signal);
  if (has_handler(earlier) && handler == earlier.sa_handler) return false;
  if (guarded_process == ::getpid()) take_back_offer();  // A child of `vfork` shares the offer.
  return true;
}

int set_action(int signal, const struct sigaction* action, struct sigaction* earlier) {
  const bool changes = action != nullptr && heed_new_handler(signal, action->sa_handler);
  struct sigaction allowed {};
  if (changes) {
    allowed = *action;
    // A handler that faults while it handles a fault would call itself without end.
    if (std::ranges::count(crash_signals, signal) == 0) leave_out_faults(allowed.sa_mask);
  }
  const int result = c_library().set_action(signal, changes ? &allowed : nullptr, earlier);
  if (result == 0 && earlier != nullptr && as_shown(earlier->sa_handler) != earlier->sa_handler)
    *earlier = {};
  if (changes) handle_if_stray(signal);
  return result;
}

sighandler_t set_handler(CLibrary::SetHandler* set, int signal, sighandler_t handler) {
  if (handler != SIG_HOLD && !heed_new_handler(signal, handler)) return handler;
  const sighandler_t earlier = set(signal, handler);
  handle_if_stray(signal);
  return as_shown(earlier);
}

/// The process is about to send itself this, and may have no handler that could see to its last duty.
void heed_own_signal(int signal) {
  if (guarded_process != ::getpid() || !dies_by_default()) return;
  if (signal == SIGKILL || (std::ranges::count(crash_signals, signal) > 0 && handler_of(signal) == SIG_DFL))
    is_in_offer() ? take_back_offer() : do_last_duty();
}

int send_signal(pid_t target, int signal) {
  if (target == ::getpid() || target == 0 || (target < -1 && target == -::getpgrp())) heed_own_signal(signal);
  return c_library().kill(target, signal);
}

void offer_to_module(int signal, siginfo_t* info, void* context) {
  const int error = errno;
  const struct sigaction& earlier = earlier_actions.at(signal);
  const sighandler_t before = handler_of(signal);
  const Offer outer = std::exchange(offer, {signal, place_of(*static_cast<ucontext_t*>(context)), context});
  ::pthread_sigmask(SIG_BLOCK, &earlier.sa_mask, nullptr);
  call(earlier, signal, info, context);
  if (handler_of(signal) != before) take_back_offer();
  if (offer.refused) raise_by_default(signal);
  offer = outer;
  errno = error;
}

void heed_exit(const void* caller) {
  Trap::spring(Offence::exited, caller);
  abandon_thread(Offence::exited, caller);
  do_last_duty();
}

/// It is meant to leave threads unjoined, which the thread sanitizer's `_exit` would report.
[[noreturn]] void exit_at_once(int code, const void* caller) {
  heed_exit(caller);
  ::syscall(SYS_exit_group, code);
  __builtin_unreachable();
}

[[noreturn]] void exit_by(const char* function, int code, const void* caller) {
  heed_exit(caller);
  std::bit_cast<void (*)(int)>(::dlsym(RTLD_NEXT, function))(code);
  __builtin_unreachable();
}

}  // namespace

void Trap::prepare() {
  [[gnu::used]] static const auto* const main_threads = new SignalStack;  // It is never freed.
  follow_new_threads();
  for (const int signal : crash_signals) handlers_before_modules.at(signal) = handler_of(signal);
}

void Trap::install(Legacy& legacy, abi::Interpreter* interpreter) {
  process_interpreter = interpreter;
  process_legacy = &legacy;
  guarded_process = ::getpid();
  ::_dl_find_object(::dlsym(RTLD_DEFAULT, "malloc"), &allocator);
  for (const int signal : crash_signals) handle(signal, on_crash);
  handle(interrupt_signal, on_interrupt);
  for (int signal = 1; signal < NSIG; ++signal) handle_if_stray(signal);
}

Trap::Trap(Legacy& legacy) : legacy_(legacy), verdicts_(most_verdicts) { own_trap = this; }

Trap::~Trap() { own_trap = nullptr; }

std::vector<Verdict> Trap::take_verdicts() {
  if (!own_trap->has_verdicts()) return {};
  // A copy this large needs the allocator's lock. If the call left that held, the watchdog finds the thread
  // here.
  std::vector<Verdict> taken = own_trap->verdicts_;
  taken.resize(own_trap->untaken_.exchange(0));
  return taken;
}

void Trap::spring(Offence offence, const void* place) {
  Trap* trap = own_trap;
  // A child that the module has forked has a copy of the trap.
  if (trap == nullptr || trap->current_call() == 0 || trap->process_ != ::getpid()) return;
  const Verdict verdict{order::Calls::federate_of(trap->calls_.current.exchange(0)), offence, place,
                        describe(offence)};
  order::memory_suspect = true;
  trap->legacy_.convict(verdict);
  if (trap->untaken_ == most_verdicts) trap->legacy_.restart();
  // The verdict is counted first, so that a thread which gets stuck in the interpreter is seen to be.
  Verdict& kept = trap->verdicts_[trap->untaken_++] = verdict;
  if (process_interpreter != nullptr) kept.reason = process_interpreter->abandon(kept.reason);
  trap->calls_.why_abandoned = kept.reason;
  TAGWARDEN_JUMP_TO(*trap->calls_.landing);
}

void Trap::on_crash(int signal, siginfo_t* info, void* context) {
  const int error = errno;
  const bool by_fault = info->si_code > 0;
  if (!by_fault && info->si_pid != ::getpid()) {
    on_crash_from_outside(signal, info, context);
    errno = error;
    return;
  }
  const ucontext_t& failed = *static_cast<ucontext_t*>(context);
  spring_from_handler(offence_of(signal), failed);
  if (offer.signal == signal && context < offer.context) {  // It comes from the module's handler itself.
    take_back_offer();
    return raise_by_default(signal);
  }
  if (by_fault && module_may_handle(signal)) return offer_to_module(signal, info, context);
  lose_thread(signal, place_of(failed));
  do_last_duty();  // No federate is to blame.
  die_of(signal, info, context);
  errno = error;
}

void Trap::on_interrupt(int /*signal*/, siginfo_t* /*info*/, void* context) {
  const Trap* trap = own_trap;
  if (trap == nullptr || trap->current_call() == 0 || trap->current_call() != trap->doomed_call_) return;
  const ucontext_t& interrupted = *static_cast<ucontext_t*>(context);
  const void* place = place_of(interrupted);
  const bool risky = place >= allocator.dlfo_map_start && place < allocator.dlfo_map_end;
  if (!risky || trap->wherever_) spring_from_handler(trap->doomed_for_, interrupted);
}

void Trap::interrupt_python(std::uint64_t call) {
  process_interpreter->interrupt(thread_, calls_.current, call);
}

void Trap::interrupt(std::uint64_t call, Offence offence, bool asleep) {
  doomed_for_ = offence;
  for (int tries = 0; tries <= careful_tries && current_call() == call; ++tries) {
    wherever_ = asleep || tries == careful_tries;
    doomed_call_ = call;
    ::pthread_kill(thread_, interrupt_signal);
    std::this_thread::sleep_for(200us);
  }
}

}  // namespace tw::containment

// A module's calls to these find the program's before the C library's. A handler given to atexit would run
// too late, after other threads' objects had been destroyed.
extern "C" {
void exit(int status) noexcept { tw::containment::exit_by("exit", status, __builtin_return_address(0)); }
void quick_exit(int status) noexcept {
  tw::containment::exit_by("quick_exit", status, __builtin_return_address(0));
}
void _exit(int status) { tw::containment::exit_at_once(status, __builtin_return_address(0)); }
void _Exit(int status) noexcept { tw::containment::exit_at_once(status, __builtin_return_address(0)); }
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" {
int sigaction(int signal, const struct sigaction* action, struct sigaction* earlier) noexcept {
  return tw::containment::set_action(signal, action, earlier);
}

sighandler_t signal(int number, sighandler_t handler) noexcept {
  return tw::containment::set_handler(tw::containment::c_library().set_handler, number, handler);
}

// It is what `signal` means in strict ISO C.
sighandler_t __sysv_signal(int number, sighandler_t handler) noexcept {
  return tw::containment::set_handler(tw::containment::c_library().set_handler_once, number, handler);
}

sighandler_t sysv_signal(int number, sighandler_t handler) noexcept { return __sysv_signal(number, handler); }
sighandler_t ssignal(int number, sighandler_t handler) noexcept { return signal(number, handler); }
sighandler_t bsd_signal(int number, sighandler_t handler) noexcept { return signal(number, handler); }

sighandler_t sigset(int number, sighandler_t handler) noexcept {
  return tw::containment::set_handler(tw::containment::c_library().sigset, number, handler);
}

int kill(pid_t target, int signal) noexcept { return tw::containment::send_signal(target, signal); }

int raise(int signal) noexcept {
  tw::containment::heed_own_signal(signal);
  return tw::containment::c_library().raise(signal);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
