#include "client/fork_guard.hpp"

#include <pthread.h>

#include <memory>

namespace tw::client {
namespace {

std::shared_mutex gate;  // NOLINT(*-non-const-global-variables): one for the process, like OpenSSL's locks.

// The child's thread is not the one that locked it, so it makes a new one.
const int registered =
    ::pthread_atfork([] { gate.lock(); }, [] { gate.unlock(); }, [] { std::construct_at(&gate); });

}  // namespace

std::shared_lock<std::shared_mutex> hold_off_forks() { return std::shared_lock{gate}; }

}  // namespace tw::client
