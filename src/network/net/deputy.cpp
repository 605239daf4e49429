#include "net/deputy.hpp"

#include <sched.h>

#include "net/event_loop.hpp"
#include "os/priority.hpp"

namespace tw::net {

void Deputy::begin(const std::vector<shard::Sign>& signs) {
  if (signs.empty()) return;
  if (!thread_.joinable()) {
    try {
      thread_ = std::jthread{std::bind_front(&Deputy::serve, this)};
    } catch (const std::system_error&) {
      return;  // At worst that costs an election.
    }
  }
  // It cannot raise itself, since a real-time worker may never let it run.
  if (!raised_ && (::sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_FIFO) {
    os::set_priority(thread_.native_handle(), os::Priority::sync);
    raised_ = true;
  }
  const std::lock_guard lock{mutex_};
  signs_ = signs;
  began_ = monotonic();
  on_duty_ = true;
  called_.notify_one();
}

void Deputy::end() {
  const auto lock = hold_off();
  if (std::exchange(on_duty_, false)) signs_.clear();
}

void Deputy::serve(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "deputy");
  std::unique_lock lock{mutex_};
  while (called_.wait(lock, stop, [this] { return !signs_.empty(); }) && !stop.stop_requested()) {
    lock.unlock();
    std::this_thread::sleep_for(shard::between_signs);
    lock.lock();
    const Duration lasted = monotonic() - began_;
    std::erase_if(signs_, [&](const shard::Sign& sign) { return lasted > sign.repeat_for; });
    for (const shard::Sign& sign : signs_) send_(sign);
  }
}

}  // namespace tw::net
