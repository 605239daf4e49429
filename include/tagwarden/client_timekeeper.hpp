#pragma once

// The one thread that keeps the time for all of a process's watchdogs.

#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <system_error>
#include <thread>
#include <tuple>
#include <vector>

#include "tagwarden/client_age.hpp"
#include "tagwarden/client_process.hpp"

namespace tw::detail {

/// Its holder runs at the priority of whoever waits, so a thread that is starved delays no fail-safe.
class InheritingMutex {
 public:
  InheritingMutex() {
    pthread_mutexattr_t settings;
    ::pthread_mutexattr_init(&settings);
    ::pthread_mutexattr_setprotocol(&settings, PTHREAD_PRIO_INHERIT);
    ::pthread_mutex_init(&mutex_, &settings);
  }
  void lock() { ::pthread_mutex_lock(&mutex_); }
  void unlock() { ::pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_ = PTHREAD_MUTEX_INITIALIZER;
};

/// It scans an array of times on CLOCK_BOOTTIME. So putting an alarm off is one store, and alarms that keep
/// being put off wake it once between them.
class Timekeeper {
 public:
  class Alarm {
   public:
    /// `ring` runs on the timekeeper's thread while the time that is set has passed. It must not block.
    explicit Alarm(std::function<void()> ring) : keeper_(of_this_process()) {
      const std::scoped_lock lock(keeper_->mutex_);
      auto& rings = keeper_->rings_;
      place_ = std::ranges::find(rings, nullptr) - rings.begin();
      if (place_ == keeper_->times_.size()) keeper_->times_.emplace_back(forever);
      if (place_ == rings.size()) rings.emplace_back();
      ring_ = std::move(ring);
      rings[place_] = &ring_;
      time_ = &keeper_->times_[place_];
    }
    /// Waits for `ring` to return.
    ~Alarm() {
      const std::scoped_lock lock(keeper_->mutex_);
      *time_ = forever;
      keeper_->rings_[place_] = nullptr;
    }
    Alarm(const Alarm&) = delete;
    Alarm& operator=(const Alarm&) = delete;

    /// It takes no lock, so a signal handler may call it.
    void set(Duration time) {
      if (time < time_->exchange(time) && time < keeper_->wakes_at_.load()) keeper_->wake();
    }
    /// From `ring`, after which the timekeeper looks at the time anyway.
    void set_again(Duration time) { *time_ = time; }
    [[nodiscard]] Duration time() const { return *time_; }

    /// Gives the timekeeper the calling thread's priority, if that is higher, and its processors too.
    void lend_priority() const { keeper_->borrow_priority(); }

   private:
    std::shared_ptr<Timekeeper> keeper_;
    std::atomic<Duration>* time_ = nullptr;
    std::size_t place_ = 0;
    std::function<void()> ring_;
  };

  Timekeeper() = default;
  ~Timekeeper() {
    closing_ = true;
    wake();
    thread_.join();
  }
  Timekeeper(const Timekeeper&) = delete;
  Timekeeper& operator=(const Timekeeper&) = delete;

 private:
  /// With more, it lets alarms gather after one has rung. So a fleet that is late wakes it no more often than
  /// this.
  static constexpr std::size_t few_alarms = 32;
  static constexpr Duration gathering = std::chrono::microseconds{500};

  struct Descriptor {
    explicit Descriptor(int made) : number(made) {
      if (made < 0)
        throw std::system_error(errno, std::generic_category(), "cannot make the watchdog's timer");
    }
    ~Descriptor() { ::close(number); }
    Descriptor(const Descriptor&) = delete;
    Descriptor& operator=(const Descriptor&) = delete;

    int number;
  };

  /// It ends with the last alarm, or it would keep alive a process whose other threads have ended.
  static std::shared_ptr<Timekeeper> of_this_process() {
    struct Known {
      HomeProcess home;
      std::mutex mutex;
      std::weak_ptr<Timekeeper> keeper;
    };
    static std::atomic<Known*> latest = nullptr;
    Known* known = latest;
    if (known == nullptr || !known->home.is_this_one()) {
      auto own = std::make_unique<Known>();
      if (latest.compare_exchange_strong(known, own.get())) known = own.release();
    }
    const std::scoped_lock lock(known->mutex);
    std::shared_ptr<Timekeeper> keeper = known->keeper.lock();
    if (!keeper) known->keeper = keeper = std::make_shared<Timekeeper>();
    return keeper;
  }

  void wake() const {
    const std::uint64_t once = 1;
    std::ignore = ::write(bell_.number, &once, sizeof once);
  }

  void borrow_priority() {
    const std::scoped_lock lock(mutex_);
    const int policy = ::sched_getscheduler(0);
    sched_param own{};
    ::sched_getparam(0, &own);
    if (own.sched_priority > priority_ && ::pthread_setschedparam(thread_.native_handle(), policy, &own) == 0)
      priority_ = own.sched_priority;
    cpu_set_t processors{};
    ::pthread_getaffinity_np(::pthread_self(), sizeof processors, &processors);
    CPU_OR(&processors_, &processors_, &processors);
    ::pthread_setaffinity_np(thread_.native_handle(), sizeof processors_, &processors_);
  }

  Duration ring_those_due() {
    const std::scoped_lock lock(mutex_);
    wakes_at_ = forever;  // An alarm that is set behind the scan rings the bell.
    const Duration now = boot_time();
    Duration earliest = forever;
    std::size_t place = 0;
    for (const std::atomic<Duration>& time : times_) {
      if (time.load() <= now) {
        (*rings_[place])();
        if (times_.size() > few_alarms) rests_until_ = now + gathering;
      }
      earliest = std::min(earliest, time.load());
      ++place;
    }
    wakes_at_ = earliest;
    return std::max(earliest, rests_until_);
  }

  void run() {
    ::pthread_setname_np(::pthread_self(), "timekeeper");
    while (!closing_) {
      const Duration time = ring_those_due();
      const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
      const itimerspec setting{.it_interval = {}, .it_value = {seconds.count(), (time - seconds).count()}};
      ::timerfd_settime(timer_.number, TFD_TIMER_ABSTIME, &setting, nullptr);
      std::array awaited{pollfd{timer_.number, POLLIN, 0}, pollfd{bell_.number, POLLIN, 0}};
      ::poll(awaited.data(), awaited.size(), -1);
      std::uint64_t rung = 0;
      if (awaited.back().revents != 0) std::ignore = ::read(bell_.number, &rung, sizeof rung);
    }
  }

  Descriptor timer_{::timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)};
  Descriptor bell_{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::atomic<Duration> wakes_at_ = forever;
  std::atomic<bool> closing_ = false;
  InheritingMutex mutex_;
  std::deque<std::atomic<Duration>> times_;
  std::vector<const std::function<void()>*> rings_;  // Null where no alarm is.
  Duration rests_until_{};
  int priority_ = 0;
  cpu_set_t processors_{};
  std::thread thread_{&Timekeeper::run, this};
};

}  // namespace tw::detail
