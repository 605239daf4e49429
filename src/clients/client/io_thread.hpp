#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <filesystem>
#include <map>
#include <thread>

#include "base/random.hpp"
#include "client/fork_guard.hpp"
#include "courier/datagram_batches.hpp"
#include "courier/gathering.hpp"
#include "courier/tunnel.hpp"
#include "tagwarden/client_process.hpp"
#include "trust/thread_state.hpp"

namespace tw::client {

class SharedReleases;

/// The thread that does the I/O of one client, or of many.
class IoThread {
 public:
  /// A child of `fork` leaves it as it is.
  static std::shared_ptr<IoThread> start() {
    return {new IoThread, [](const IoThread* thread) {
              if (thread->home.is_this_one()) delete thread;
            }};
  }

  ~IoThread() {
    io.stop();
    thread_.join();
  }
  IoThread(const IoThread&) = delete;
  IoThread& operator=(const IoThread&) = delete;

  const detail::HomeProcess home;
  boost::asio::io_context io{1};
  net::DatagramReader reader{8, net::Tunnel::max_datagram_bytes};
  net::DatagramWriter writer;
  std::size_t clients = 0;
  std::map<std::filesystem::path, std::weak_ptr<SharedReleases>> releases;
  std::mt19937_64 random{random_number()};  // For jitter.

 private:
  IoThread() = default;

  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> keep_running_{io.get_executor()};
  std::thread thread_{[this] {
    while (io.run_one() > 0) {
      // Half of a node's, since a reading and its command each pass here.
      const Duration gathering = net::gathering_for(clients) / 2;
      if (gathering == Duration{}) continue;
      io.poll();
      std::this_thread::sleep_for(gathering);
    }
    const auto no_fork = hold_off_forks();
    trust::release_thread();
  }};
};

}  // namespace tw::client
