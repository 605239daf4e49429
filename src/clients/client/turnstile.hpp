#pragma once

// A process that calls a thousand nodes at once makes every answer late, takes that for the nodes' silence,
// and calls again. With few calls under way, each is answered soon however little processor time it gets.

#include <deque>
#include <map>

#include "client/alarm.hpp"
#include "client/handshake_pace.hpp"

namespace tw::client {

/// Starts numbered calls in order, with only so many under way. Use it on its io_context's thread.
class Turnstile {
 public:
  /// A call that has taken `patience` goes on, but gives its place to the next. While others get on
  /// it may only be queued behind them, and gets longer. `start` never runs inside a call to this.
  Turnstile(boost::asio::io_context& io, std::size_t places, Duration patience,
            std::function<void(std::size_t)> start)
      : pace_(HandshakePace::of(io)),
        places_(places),
        patience_(patience),
        start_(std::move(start)),
        alarm_(io, [this] { admit(); }) {}

  void enqueue(std::size_t call) {
    if (waiting_.empty()) alarm_.set({});
    waiting_.push_back(call);
  }

  void finish(std::size_t call) {
    finished_at_ = steady_now();
    const bool was_full = started_.size() == places_;
    // Only once, since setting the alarm again would put it off.
    if (started_.erase(call) > 0 && was_full) alarm_.set({});
  }

  /// Every call has finished or has had its time.
  [[nodiscard]] bool idle() const { return waiting_.empty() && started_.empty(); }

 private:
  static constexpr int most_patiences = 8;
  static constexpr int most_steps = 4;  // Of a call, up to its first answer.

  void admit() {
    const Instant now = steady_now();
    const Duration limit = std::max(now - finished_at_ < patience_ ? most_patiences * patience_ : patience_,
                                    most_steps * pace_.recent_wait());
    std::erase_if(started_, [&](const auto& call) { return now - call.second >= limit; });
    while (!waiting_.empty() && started_.size() < places_) {
      const std::size_t call = waiting_.front();
      waiting_.pop_front();
      started_[call] = now;
      start_(call);
    }
    if (!idle()) alarm_.set(patience_ / 4);
  }

  const HandshakePace& pace_;
  std::size_t places_;
  Duration patience_;
  std::function<void(std::size_t)> start_;
  std::deque<std::size_t> waiting_;
  std::map<std::size_t, Instant> started_;
  Instant finished_at_;
  Alarm alarm_;
};

}  // namespace tw::client
