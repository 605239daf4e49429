#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <optional>

#include "base/random.hpp"
#include "courier/timetable.hpp"

namespace tw::client {

using Instant = std::chrono::steady_clock::time_point;

inline Instant steady_now() { return std::chrono::steady_clock::now(); }
inline Duration steady_time() { return steady_now().time_since_epoch(); }

/// The moment `wait` from now, without overflow.
inline Instant instant_in(Duration wait) { return Instant{later_by(steady_now().time_since_epoch(), wait)}; }

/// From half of it to all of it, so that a fleet does not call all at once.
inline Duration jittered(Duration wait) {
  thread_local std::minstd_rand random{random_number()};
  return Duration{std::uniform_int_distribution{wait.count() / 2, wait.count()}(random)};
}

class Alarm;

/// The alarms of one io_context, which share one timer.
class Alarms final : public boost::asio::execution_context::service {
 public:
  static inline boost::asio::execution_context::id id;  // NOLINT(*-non-const-global-variables): Asio's rule.

  explicit Alarms(boost::asio::io_context& io) : service(io), timer_(std::in_place, io) {}

  /// Returns whether any rang.
  bool ring_due(Instant now);
  /// From now on the thread calls `ring_due` itself, and `wake_in_time` before it waits.
  void leave_to_thread() { rings_itself_ = false; }
  void wake_in_time();

 private:
  friend class Alarm;

  void shutdown() override { timer_.reset(); }

  net::Timetable<Alarm> timetable_;
  std::optional<boost::asio::steady_timer> timer_;
  Duration wakes_at_ = forever;
  bool rings_itself_ = true;
};

/// A timer that never rings once it is set again or destroyed, even if it had already expired.
class Alarm {
 public:
  Alarm(boost::asio::io_context& io, std::function<void()> ring)
      : alarms_(boost::asio::use_service<Alarms>(io)),
        slot_(alarms_.timetable_.add(this)),
        ring_(std::move(ring)) {}
  ~Alarm() { alarms_.timetable_.remove(slot_); }
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;

  void set(Duration wait) { set_for(instant_in(wait)); }
  void set_for(Instant time) {
    alarms_.timetable_.set(slot_, time.time_since_epoch());
    if (alarms_.rings_itself_) alarms_.wake_in_time();
  }
  void cancel() { alarms_.timetable_.set(slot_, forever); }

 private:
  friend class Alarms;

  Alarms& alarms_;
  std::uint32_t slot_;
  std::function<void()> ring_;
};

}  // namespace tw::client
