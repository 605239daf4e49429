#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <vector>

#include "tagwarden/time.hpp"

namespace tw::net {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;

inline Duration monotonic() { return std::chrono::steady_clock::now().time_since_epoch(); }

/// One thread's sockets and timers. The thread repeats a round: `receive`, its own work, `flush`, `sleep`.
/// Only `post` and `wake` may be called from other threads.
class EventLoop {
 public:
  /// Something that puts off work until a later point in the round.
  class Member {
   public:
    virtual ~Member() = default;
    virtual void flush() = 0;
    virtual void resume() = 0;
  };

  EventLoop();

  /// Handles everything that has arrived.
  void receive();
  /// Writes what was sent in this round.
  void flush();
  /// Returns when something arrives, or after `most`.
  void sleep(Duration most);
  /// One round, for a thread with no work of its own.
  void turn(Duration most);

  void wake();
  template <class Job>
  void post(Job&& job) {
    asio::post(io_, std::forward<Job>(job));
  }

  void flush_later(std::shared_ptr<Member> member) { to_flush_.push_back(std::move(member)); }
  void resume_next_round(std::shared_ptr<Member> member) { to_resume_.push_back(std::move(member)); }

  [[nodiscard]] std::uint64_t round() const { return round_; }
  /// All that had arrived by this `monotonic` time has been handled.
  [[nodiscard]] Duration round_began() const { return round_began_; }
  asio::io_context& io() { return io_; }

 private:
  asio::io_context io_{1};
  asio::executor_work_guard<asio::io_context::executor_type> keep_running_;
  asio::steady_timer alarm_;
  bool alarm_set_ = false;
  bool alarm_moved_ = false;
  std::atomic<bool> waking_ = false;
  std::uint64_t round_ = 0;
  Duration round_began_{};
  std::vector<std::shared_ptr<Member>> to_flush_;
  std::vector<std::shared_ptr<Member>> to_resume_;
};

}  // namespace tw::net
