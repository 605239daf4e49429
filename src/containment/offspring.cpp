#include "containment/offspring.hpp"

#include <dlfcn.h>
#include <pthread.h>

#include <atomic>
#include <bit>
#include <cerrno>

#include "containment/signal_stack.hpp"

namespace tw::containment {
namespace {

using Routine = void* (*)(void*);

/// It is the first of a thread's own objects to be made, and so the last to go.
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
constinit thread_local Guardian* guardian_of_thread = nullptr;
constinit thread_local const Lineage* own_lineage = nullptr;

Lineage::~Lineage() {
  guardian_of_thread = nullptr;
  own_lineage = nullptr;
}

void* begin_thread(void* given) {
  std::unique_ptr<Start> start{static_cast<Start*>(given)};
  const Routine routine = start->routine;
  void* const argument = start->argument;
  if (Guardian* const guardian = start->guardian.get()) {
    appoint(std::move(start->guardian));
    guardian_of_thread = guardian;
  }
  start.reset();
  const SignalStack stack;
  return routine(argument);
}

int create_thread(pthread_t* thread, const pthread_attr_t* attributes, Routine routine, void* argument) {
  static const auto create = std::bit_cast<decltype(&create_thread)>(::dlsym(RTLD_NEXT, "pthread_create"));
  if (!following) return create(thread, attributes, routine, argument);
  auto* const start = new (std::nothrow)
      Start{routine, argument, own_lineage != nullptr ? own_lineage->for_offspring : nullptr};
  if (start == nullptr) return EAGAIN;
  const int error = create(thread, attributes, begin_thread, start);
  if (error != 0) delete start;
  return error;
}

}  // namespace

void follow_new_threads() { following = true; }

void appoint(std::shared_ptr<Guardian> guardian) {
  thread_local Lineage lineage;
  lineage.for_offspring = std::move(guardian);
  own_lineage = &lineage;
}

Guardian* own_guardian() { return guardian_of_thread; }

}  // namespace tw::containment

// Libraries find the program's before the C library's.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*routine)(void*),
                              void* argument) noexcept {
  return tw::containment::create_thread(thread, attributes, routine, argument);
}
