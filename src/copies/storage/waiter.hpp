#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <utility>

#include "storage/disk.hpp"
#include "storage/log.hpp"

namespace tw::storage {

/// Lets an owner with nothing else to do, such as a tool, wait for a log that has threads of its own.
class Waiter {
 public:
  /// For LogOptions::wake. The waiter outlives the log.
  std::function<void()> wake() {
    return [this] {
      const std::lock_guard lock{mutex_};
      woken_ = true;
      changed_.notify_one();
    };
  }

  /// Polls until `done()`. Throws Error if the log fails or the disk is full.
  template <class Done>
  void until(Log& log, Done done) {
    for (log.poll(); !done(); log.poll()) {
      if (log.failure()) throw Error("{}", *log.failure());
      if (log.disk_full()) throw DiskFull("the log's disk is full");
      std::unique_lock lock{mutex_};
      changed_.wait(lock, [&] { return std::exchange(woken_, false); });
    }
  }

  void until_synced(Log& log) {
    until(log, [&] { return log.settled() && log.synced() == log.last(); });
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  bool woken_ = false;
};

}  // namespace tw::storage
