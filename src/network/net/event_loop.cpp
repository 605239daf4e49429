#include "net/event_loop.hpp"

namespace tw::net {

using namespace std::chrono_literals;

EventLoop::EventLoop() : keep_running_(io_.get_executor()), alarm_(io_) {}

void EventLoop::receive() {
  ++round_;
  round_began_ = monotonic();
  for (const auto& member : std::exchange(to_resume_, {})) member->resume();
  io_.poll();
}

void EventLoop::flush() {
  for (const auto& member : to_flush_) member->flush();
  to_flush_.clear();
}

void EventLoop::sleep(Duration most) {
  if (most <= Duration{} || !to_resume_.empty()) return;
  // A timer, because the timeouts of run_one_for are rounded up to whole milliseconds.
  const auto due = std::chrono::steady_clock::now() + std::min<Duration>(most, 1h);
  if (!alarm_set_ || std::chrono::abs(due - alarm_.expiry()) > 20us) {
    const std::size_t cancelled = alarm_.expires_at(due);
    alarm_set_ = true;
    alarm_.async_wait([this](ErrorCode error) {
      if (error) {
        alarm_moved_ = true;
      } else {
        alarm_set_ = false;
      }
    });
    if (cancelled > 0) {
      // The cancelled wait completes at once, and must not pass for an arrival.
      alarm_moved_ = false;
      io_.run_one();
      if (!alarm_moved_) return;
    }
  }
  io_.run_one();
}

void EventLoop::turn(Duration most) {
  flush();
  sleep(most);
  receive();
  flush();
}

void EventLoop::wake() {
  if (!waking_.exchange(true)) post([this] { waking_.exchange(false); });
}

}  // namespace tw::net
