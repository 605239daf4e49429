#pragma once

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <functional>
#include <thread>

namespace tw::web {

/// Runs `io` until it is stopped, on a thread that yields to the node's real work. No failure there ends the
/// node: `on_failure` hears of it, and the thread goes on.
inline std::jthread run_in_background(boost::asio::io_context& io, const char* name,
                                      std::function<void(const std::string&)> on_failure) {
  return std::jthread{[&io, name, on_failure = std::move(on_failure)] {
    constexpr int niceness = 15;
    ::pthread_setname_np(::pthread_self(), name);
    ::setpriority(PRIO_PROCESS, ::gettid(), niceness);
    const auto keep_running = boost::asio::make_work_guard(io);
    while (!io.stopped()) {
      try {
        io.run();
      } catch (const std::exception& error) {
        on_failure(error.what());
      }
    }
  }};
}

}  // namespace tw::web
