#include "client/fork_guard.hpp"

#include <pthread.h>

#include <array>
#include <atomic>
#include <memory>

#include "base/prefetch.hpp"

namespace tw::client {
namespace {

struct alignas(cache_line_bytes) ForkGate : std::shared_mutex {};

/// Each packet passes one, so threads that shared it would pass its cache line to and fro.
std::array<ForkGate, 16> fork_gates;  // NOLINT(*-non-const-global-variables): like OpenSSL's locks.

void close_fork_gates() {
  for (ForkGate& gate : fork_gates) gate.lock();
}

void open_fork_gates() {
  for (ForkGate& gate : fork_gates) gate.unlock();
}

// The child's thread is not the one that locked them, so it makes new ones.
const int registered =
    ::pthread_atfork(close_fork_gates, open_fork_gates, [] { std::construct_at(&fork_gates); });

}  // namespace

std::shared_lock<std::shared_mutex> hold_off_forks() {
  static std::atomic<std::size_t> threads = 0;
  thread_local const std::size_t own = threads++ % fork_gates.size();
  return std::shared_lock<std::shared_mutex>{fork_gates.at(own)};
}

}  // namespace tw::client
