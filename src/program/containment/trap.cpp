#include "containment/trap.hpp"

#include <dlfcn.h>
#include <sys/syscall.h>
#include <ucontext.h>

#include <array>
#include <bit>
#include <thread>

#include "base/loading.hpp"
#include "containment/inquest.hpp"
#include "containment/offspring.hpp"

namespace tw::containment {
namespace {

using namespace std::chrono_literals;

constexpr std::array crash_signals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT};
/// The thread sanitizer holds most other signals back until the thread calls the C library.
constexpr int interrupt_signal = SIGSYS;
/// Past this many in one round of the loop, the process restarts at once.
constexpr std::size_t most_verdicts = 4096;
constexpr int careful_tries = 200;
/// An orderly restart that takes longer is waiting for the thread that was lost.
constexpr auto longest_restart = 20s;

constinit thread_local Trap* own_trap = nullptr;
std::atomic<pid_t> guarded_process = 0;  // A child that the module has forked has a copy of all this.
pid_t prepared_process = 0;
Legacy* process_legacy = nullptr;
abi::Interpreter* process_interpreter = nullptr;
std::array<sighandler_t, NSIG> handlers_before_modules;
std::array<struct sigaction, NSIG> first_actions;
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
void spring_from_handler(Offence offence, const ucontext_t& context, const void* place = nullptr) {
  ::pthread_sigmask(SIG_SETMASK, &context.uc_sigmask, nullptr);
  Trap::spring(offence, place != nullptr ? place : place_of(context));
}

Offence offence_of(int signal) {
  if (signal == SIGABRT) return Offence::aborted;
  return signal == SIGSEGV || signal == SIGBUS ? Offence::bad_access : Offence::bad_instruction;
}

void handle(int signal, void (*handler)(int, siginfo_t*, void*), struct sigaction& replaced) {
  struct sigaction action {};
  action.sa_sigaction = handler;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
  ::sigaction(signal, &action, &replaced);
}

/// Returns only if nobody answers for the calling thread.
void abandon_thread(Offence offence, const void* place) {
  Guardian* const guardian = own_guardian();
  if (guardian == nullptr || guarded_process != ::getpid()) return;
  order::memory_suspect = true;
  if (process_interpreter != nullptr) process_interpreter->abandon("");  // It may hold the GIL.
  guardian->lose_thread(offence, place);
  if (!process_legacy->tainted()) return;
  std::this_thread::sleep_for(longest_restart);
  process_legacy->restart();
}

/// The calling thread is about to end the process, whose core dump or destructors may take long.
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
  ::sigaction(signal, nullptr, &action);
  return action.sa_handler;
}

bool has_handler(const struct sigaction& action) {
  return action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN;
}

void call(const struct sigaction& action, int signal, siginfo_t* info, void* context) {
  (action.sa_flags & SA_SIGINFO) != 0 ? action.sa_sigaction(signal, info, context)
                                      : action.sa_handler(signal);
}

/// An earlier handler may report it, but the process cannot go on.
void die_of(int signal, siginfo_t* info, void* context) {
  if (has_handler(earlier_actions.at(signal))) call(earlier_actions.at(signal), signal, info, context);
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

/// Whether the module has set a handler that may deal with such a fault, as a JVM's does with a null check.
bool module_may_handle(int signal) {
  const struct sigaction& earlier = earlier_actions.at(signal);
  return has_handler(earlier) && earlier.sa_handler != handlers_before_modules.at(signal) &&
         (earlier.sa_flags & SA_RESETHAND) == 0;
}

/// Returns whether the module's handler has dealt with the fault. One that gives up replaces itself.
bool offer_to_module(int signal, siginfo_t* info, void* context) {
  const struct sigaction& earlier = earlier_actions.at(signal);
  struct sigaction own {};
  ::sigaction(signal, nullptr, &own);
  sigset_t blocked = earlier.sa_mask;
  if ((earlier.sa_flags & SA_NODEFER) == 0) ::sigaddset(&blocked, signal);
  ::pthread_sigmask(SIG_BLOCK, &blocked, nullptr);
  call(earlier, signal, info, context);
  const sighandler_t left = handler_of(signal);
  if (left == earlier.sa_handler) ::sigaction(signal, &own, nullptr);  // It has only set itself again.
  return left == earlier.sa_handler || left == own.sa_handler;
}

/// Returns only if this thread is loading no module. A jump would leave the loader locked, so it is the next
/// process that refuses the module.
void abandon_loading(Offence offence) {
  const Loading* const loading = Loading::on_this_thread();
  if (loading == nullptr || prepared_process != ::getpid()) return;
  Legacy& legacy = *process_legacy;
  order::memory_suspect = true;
  if (!legacy.tainted()) legacy.note_unloadable(loading->file(), offence);
  if (process_interpreter != nullptr) process_interpreter->abandon("");  // The last duty may need the GIL.
  legacy.restart();
}

/// Is in place until the node's modules have loaded. A handler that one of them sets may pass a signal on.
void on_early_crash(int signal, siginfo_t* info, void* context) {
  const bool by_fault = info == nullptr || info->si_code > 0;
  if (by_fault || info->si_pid == ::getpid()) abandon_loading(offence_of(signal));
  if (has_handler(first_actions.at(signal))) return call(first_actions.at(signal), signal, info, context);
  std::signal(signal, SIG_DFL);
  if (!by_fault) std::raise(signal);
}

void heed_exit(const void* caller) {
  abandon_loading(Offence::exited);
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

void Trap::prepare(Legacy& legacy) {
  process_legacy = &legacy;
  [[gnu::used]] static const auto* const main_threads = new SignalStack;  // It is never freed.
  follow_new_threads();
  prepare_inquests();
  for (const int signal : crash_signals) {
    handle(signal, on_early_crash, first_actions.at(signal));
    handlers_before_modules.at(signal) = handler_of(signal);
  }
  prepared_process = ::getpid();
  for (const auto& [file, offence] : legacy.unloadable()) Loading::refuse(file, describe(offence));
}

void Trap::install(abi::Interpreter* interpreter) {
  process_interpreter = interpreter;
  allow_inquests(*process_legacy);
  guarded_process = ::getpid();
  ::_dl_find_object(::dlsym(RTLD_DEFAULT, "malloc"), &allocator);
  for (const int signal : crash_signals) handle(signal, on_crash, earlier_actions.at(signal));
  handle(interrupt_signal, on_interrupt, earlier_actions.at(interrupt_signal));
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
  trap->legacy_.taint();  // Before the call is seen to end, or an inquest would take it for sound.
  const Verdict verdict{order::Calls::federate_of(trap->calls_.current.exchange(0)), offence, place,
                        describe(offence), trap->calls_.occasion};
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
  if (!by_fault && info->si_pid != ::getpid()) return die_of(signal, info, context);
  const ucontext_t& failed = *static_cast<ucontext_t*>(context);
  spring_from_handler(offence_of(signal), failed);
  if (!by_fault || !module_may_handle(signal) || !offer_to_module(signal, info, context)) {
    abandon_loading(offence_of(signal));
    lose_thread(signal, place_of(failed));
    do_last_duty();  // No federate is to blame.
    die_of(signal, info, context);
  }
  errno = error;
}

void Trap::on_interrupt(int /*signal*/, siginfo_t* /*info*/, void* context) {
  const Trap* trap = own_trap;
  if (trap == nullptr || trap->current_call() == 0 || trap->current_call() != trap->doomed_call_) return;
  const ucontext_t& interrupted = *static_cast<ucontext_t*>(context);
  const void* place = place_of(interrupted);
  const bool risky = place >= allocator.dlfo_map_start && place < allocator.dlfo_map_end;
  if (!risky || trap->wherever_) spring_from_handler(trap->doomed_for_, interrupted, trap->doomed_at_);
}

void Trap::interrupt_python(std::uint64_t call) {
  process_interpreter->interrupt(thread_, calls_.current, call);
}

void Trap::interrupt(std::uint64_t call, Offence offence, bool asleep, const void* place) {
  doomed_at_ = place;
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
