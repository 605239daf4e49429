#include "containment/offspring.hpp"

#include <dlfcn.h>
#include <pthread.h>
#include <threads.h>

#include <array>
#include <atomic>
#include <bit>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <utility>

#include "containment/signal_stack.hpp"

namespace tw::containment {
namespace {

using Routine = void* (*)(void*);

constexpr std::array fault_signals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP};

struct Lineage {
  ~Lineage();

  std::shared_ptr<Guardian> for_offspring;
};

struct Start {
  Routine routine = nullptr;
  void* argument = nullptr;
  std::shared_ptr<Guardian> guardian;
};

std::atomic<bool> following = false;
std::atomic<std::shared_ptr<Guardian> (*)()> guardian_chooser = nullptr;
constinit thread_local Guardian* guardian_of_thread = nullptr;
constinit thread_local Lineage* own_lineage = nullptr;

Lineage::~Lineage() {
  if (guardian_of_thread != nullptr) guardian_of_thread->end_thread();
  guardian_of_thread = nullptr;
  own_lineage = nullptr;
}

/// It outlasts the thread's `thread_local` objects. Making one of those would also take the loader's lock,
/// which a library that starts a thread as it loads may hold while it waits for that thread.
template <class Object>
Object& make_for_this_thread() {
  static const pthread_key_t key = [] {
    pthread_key_t made{};
    if (::pthread_key_create(&made, [](void* object) { delete static_cast<Object*>(object); }) != 0)
      std::abort();
    return made;
  }();
  auto* const object = new Object;
  ::pthread_setspecific(key, object);
  return *object;
}

void let_faults_in() {
  sigset_t faults;
  ::sigemptyset(&faults);
  for (const int signal : fault_signals) ::sigaddset(&faults, signal);
  ::pthread_sigmask(SIG_UNBLOCK, &faults, nullptr);
}

void* begin_thread(void* given) {
  std::unique_ptr<Start> start{static_cast<Start*>(given)};
  const Routine routine = start->routine;
  void* const argument = start->argument;
  if (Guardian* const guardian = start->guardian.get()) {
    appoint(std::move(start->guardian));
    guardian_of_thread = guardian;
    guardian->gain_thread();
  }
  start.reset();
  make_for_this_thread<SignalStack>();
  let_faults_in();
  return routine(argument);
}

std::shared_ptr<Guardian> guardian_for_offspring() {
  const auto choose = guardian_chooser.load();
  if (std::shared_ptr<Guardian> chosen = choose != nullptr ? choose() : nullptr) return chosen;
  return own_lineage != nullptr ? own_lineage->for_offspring : nullptr;
}

int create_thread(pthread_t* thread, const pthread_attr_t* attributes, Routine routine, void* argument) {
  static const auto create = std::bit_cast<decltype(&create_thread)>(::dlsym(RTLD_NEXT, "pthread_create"));
  if (!following) return create(thread, attributes, routine, argument);
  Start* start = nullptr;
  try {
    start = new Start{routine, argument, guardian_for_offspring()};
  } catch (const std::bad_alloc&) {
    return EAGAIN;
  }
  const int error = create(thread, attributes, begin_thread, start);
  if (error != 0) delete start;
  return error;
}

struct C11Start {
  thrd_start_t routine = nullptr;
  void* argument = nullptr;
};

void* begin_c11_thread(void* given) {
  const C11Start start = *std::unique_ptr<C11Start>{static_cast<C11Start*>(given)};
  return std::bit_cast<void*>(std::intptr_t{start.routine(start.argument)});  // As `thrd_join` reads it.
}

/// The C library's own would start it by an inner call.
int create_c11_thread(thrd_t* thread, thrd_start_t routine, void* argument) {
  auto* const start = new (std::nothrow) C11Start{routine, argument};
  if (start == nullptr) return thrd_nomem;
  if (create_thread(thread, nullptr, begin_c11_thread, start) == 0) return thrd_success;
  delete start;
  return thrd_error;
}

}  // namespace

void follow_new_threads() {
  following = true;
  let_faults_in();
}

void appoint(std::shared_ptr<Guardian> guardian) {
  if (own_lineage == nullptr) own_lineage = &make_for_this_thread<Lineage>();
  own_lineage->for_offspring = std::move(guardian);
}

void choose_guardians_by(std::shared_ptr<Guardian> (*choose)()) { guardian_chooser = choose; }

Guardian* own_guardian() { return guardian_of_thread; }

}  // namespace tw::containment

// Libraries find the program's before the C library's.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*routine)(void*),
                              void* argument) noexcept {
  return tw::containment::create_thread(thread, attributes, routine, argument);
}

extern "C" int thrd_create(thrd_t* thread, thrd_start_t routine, void* argument) {
  return tw::containment::create_c11_thread(thread, routine, argument);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
