#include "containment/offspring.hpp"

#include <gtest/gtest.h>

#include <csignal>
#include <thread>

namespace tw::containment {
namespace {

void* signal_stack() {
  stack_t stack{};
  ::sigaltstack(nullptr, &stack);
  return stack.ss_sp;
}

struct Witness {
  ~Witness() { *last = signal_stack(); }

  void** last;
};

// Or a trap among those objects would put back a stack that has been freed.
TEST(Offspring, AThreadsSignalStackOutlastsItsOwnObjects) {
  follow_new_threads();
  void* first = nullptr;
  void* last = nullptr;
  std::thread{[&] {
    first = signal_stack();
    thread_local const Witness witness{&last};
  }}.join();
  EXPECT_NE(first, nullptr);
  EXPECT_EQ(last, first);
}

}  // namespace
}  // namespace tw::containment
