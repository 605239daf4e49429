#pragma once

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <thread>

namespace tw::web {

/// Runs `io` until it is stopped, on a thread that yields to the node's real work.
inline std::jthread run_in_background(boost::asio::io_context& io, const char* name) {
  return std::jthread{[&io, name] {
    constexpr int niceness = 15;
    ::pthread_setname_np(::pthread_self(), name);
    ::setpriority(PRIO_PROCESS, ::gettid(), niceness);
    const auto keep_running = boost::asio::make_work_guard(io);
    io.run();
  }};
}

}  // namespace tw::web
