#include "containment/trap.hpp"

#include <dlfcn.h>
#include <ucontext.h>

#include <array>
#include <thread>

namespace tw::containment {
namespace {

using namespace std::chrono_literals;

constexpr std::array crash_signals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT};
/// The thread sanitizer holds most other signals back until the thread calls the C library.
constexpr int interrupt_signal = SIGSYS;
constexpr std::size_t signal_stack_bytes = 256 * std::size_t{1024};
/// Past this many in one round of the loop, the process restarts at once.
constexpr std::size_t most_verdicts = 4096;
constexpr int careful_tries = 200;

constinit thread_local Trap* own_trap = nullptr;
Legacy* process_legacy = nullptr;
abi::Interpreter* process_interpreter = nullptr;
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

[[noreturn]] void exit_by(const char* function, int code, const void* caller) {
  Trap::spring(Offence::exited, caller);
  std::bit_cast<void (*)(int)>(::dlsym(RTLD_NEXT, function))(code);
  __builtin_unreachable();
}

}  // namespace

void Trap::install(Legacy& legacy, abi::Interpreter* interpreter) {
  process_interpreter = interpreter;
  process_legacy = &legacy;
  ::_dl_find_object(::dlsym(RTLD_DEFAULT, "malloc"), &allocator);
  for (const int signal : crash_signals) handle(signal, on_crash);
  handle(interrupt_signal, on_interrupt);
}

Trap::Trap(Legacy& legacy) : legacy_(legacy), signal_stack_(signal_stack_bytes), verdicts_(most_verdicts) {
  const stack_t stack{.ss_sp = signal_stack_.data(), .ss_size = signal_stack_.size()};
  ::sigaltstack(&stack, &earlier_stack_);
  own_trap = this;
}

Trap::~Trap() {
  own_trap = nullptr;
  ::sigaltstack(&earlier_stack_, nullptr);
}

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
  const bool by_fault = info->si_code > 0;
  if (by_fault || info->si_pid == ::getpid()) {
    spring_from_handler(offence_of(signal), *static_cast<ucontext_t*>(context));
    if (process_legacy->tainted()) process_legacy->restart();
  }
  // No federate is to blame. A fault will happen again on return.
  ::sigaction(signal, &earlier_actions.at(signal), nullptr);
  if (!by_fault || signal == SIGTRAP) ::raise(signal);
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
void _exit(int status) { tw::containment::exit_by("_exit", status, __builtin_return_address(0)); }
void _Exit(int status) noexcept { tw::containment::exit_by("_exit", status, __builtin_return_address(0)); }
}
