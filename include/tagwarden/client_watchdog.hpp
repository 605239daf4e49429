#pragma once

// The fail-safe beside a device. It needs no connection, disk or library, only these headers.

#include <poll.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <ctime>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <system_error>
#include <thread>
#include <tuple>
#include <vector>

#include "tagwarden/client_process.hpp"
#include "tagwarden/time.hpp"

namespace tw {

/// A device is owed one command each `period`, and each within `deadline` of its tag.
struct CommandSchedule {
  Duration period{};
  Duration deadline{};
};

/// The watchdog's logic for one device. Every `now` is from one clock that never steps.
class CommandTimer {
 public:
  /// The first command is owed from the start, so a device that never hears one still stops.
  CommandTimer(CommandSchedule schedule, Duration now) : schedule_(schedule), due_(next_due(now)) {}

  /// A command arrived `lag` after its tag. Returns whether it is fresh: on time, and newer than all before
  /// it. A fresh command also stands in for any older one that is still owed.
  bool feed(Tag tag, Duration lag, Duration now) {
    // A command from the future was timed by a clock that is behind, so its age is not known.
    if (lag < -schedule_.deadline) return false;
    if (last_ && tag <= *last_) return false;
    last_ = tag;
    if (lag > schedule_.deadline) return false;
    // A clock that is a little behind makes a command look early, which must not buy extra time.
    due_ = next_due(now - std::max(lag, Duration{}));
    return true;
  }

  /// True once for each lapse. The next fresh command arms the timer again.
  bool expire(Duration now) {
    if (now <= due_) return false;
    due_ = forever;
    return true;
  }

  /// The last moment at which the owed command is on time, or `forever` during a lapse.
  [[nodiscard]] Duration due() const { return due_; }

 private:
  [[nodiscard]] Duration next_due(Duration tagged_at) const {
    return later_by(later_by(tagged_at, schedule_.period), schedule_.deadline);
  }

  CommandSchedule schedule_;
  Duration due_;
  std::optional<Tag> last_;
};

/// Watches some devices from one thread, on CLOCK_BOOTTIME, which also counts time spent suspended.
class Watchdog {
 public:
  /// `fail_safe` is given a position in `devices`, once for each lapse. It must be quick, and must neither
  /// throw nor call the watchdog. `on_start` runs first on the watchdog's thread, to raise its priority.
  Watchdog(const std::vector<CommandSchedule>& devices, std::function<void(std::size_t)> fail_safe,
           std::function<void()> on_start = nullptr)
      : fail_safe_(std::move(fail_safe)), alarm_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)) {
    if (alarm_ < 0)
      throw std::system_error(errno, std::generic_category(), "cannot make the watchdog's timer");
    const Duration start = now();
    for (const CommandSchedule& device : devices) timers_.emplace_back(device, start);
    thread_ = std::make_unique<std::thread>([this, on_start = std::move(on_start)] {
      if (on_start) on_start();
      watch();
    });
  }

  Watchdog(CommandSchedule device, std::function<void()> fail_safe)
      : Watchdog(std::vector{device}, [fire = std::move(fail_safe)](std::size_t) { fire(); }) {}

  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;

  ~Watchdog() {
    if (!home_.is_this_one()) {
      std::ignore = thread_.release();  // NOLINT(bugprone-unused-return-value): the thread is the parent's.
      return;
    }
    {
      const std::scoped_lock lock(mutex_);
      closing_ = true;
      wake_at(now());
    }
    thread_->join();
    close(alarm_);
  }

  /// Call this for each command, with its `Client::age`, and obey the command only if it returns true.
  bool feed(Tag tag, Duration lag, std::size_t device = 0) {
    home_.require("watchdog");
    const std::scoped_lock lock(mutex_);
    const Duration time = now();
    CommandTimer& timer = timers_.at(device);
    // After a pause of the whole process this call can win the race with the thread. The lapse still counts.
    if (timer.expire(time)) fail_safe_(device);
    const bool fresh = timer.feed(tag, lag, time);
    if (timer.due() < wakes_at_) wake_at(timer.due());
    return fresh;
  }

  /// Feeds the watchdog, and calls `act` with whether the command is fresh. If the device lapses while `act`
  /// runs, the fail-safe fires once more afterwards, so that the command cannot undo it.
  template <class Act>
  void supervise(Tag tag, Duration lag, Act act, std::size_t device = 0) {
    const bool fresh = feed(tag, lag, device);
    act(fresh);
    const std::scoped_lock lock(mutex_);
    if (fresh && timers_[device].due() == forever) fail_safe_(device);
  }

 private:
  static Duration now() {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
  }

  void wake_at(Duration time) {
    wakes_at_ = time;
    const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
    const itimerspec setting{.it_interval = {}, .it_value = {seconds.count(), (time - seconds).count()}};
    timerfd_settime(alarm_, TFD_TIMER_ABSTIME, &setting, nullptr);
  }

  void watch() {
    std::unique_lock lock(mutex_);
    while (!closing_) {
      const Duration time = now();
      Duration earliest = forever;
      for (std::size_t device = 0; device < timers_.size(); ++device) {
        if (timers_[device].expire(time)) fail_safe_(device);
        earliest = std::min(earliest, timers_[device].due());
      }
      wake_at(earliest);
      lock.unlock();
      pollfd alarm{.fd = alarm_, .events = POLLIN, .revents = 0};
      poll(&alarm, 1, -1);
      lock.lock();
    }
  }

  std::function<void(std::size_t)> fail_safe_;
  int alarm_;
  std::mutex mutex_;
  std::vector<CommandTimer> timers_;
  Duration wakes_at_ = forever;
  bool closing_ = false;
  detail::HomeProcess home_;
  std::unique_ptr<std::thread> thread_;
};

}  // namespace tw
