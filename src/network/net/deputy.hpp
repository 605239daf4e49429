#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "shard/worker/environment.hpp"

namespace tw::net {

/// Repeats a worker's signs of life from another thread, while the worker's own is in a long call. It is in
/// the same process and uses the same links, so a death, a pause or a cut silences it too.
///
/// All calls come from the worker's thread.
class Deputy {
 public:
  /// `send` is called only between `begin` and `end`, and never during a `hold_off`.
  explicit Deputy(std::function<void(const shard::Sign&)> send) : send_(std::move(send)) {}

  void begin(const std::vector<shard::Sign>& signs);
  void end();
  /// For the worker to use its links meanwhile.
  [[nodiscard]] std::unique_lock<std::mutex> hold_off() {
    return on_duty_ ? std::unique_lock{mutex_} : std::unique_lock<std::mutex>{};
  }

 private:
  void serve(const std::stop_token& stop);

  std::function<void(const shard::Sign&)> send_;
  bool on_duty_ = false;
  bool raised_ = false;

  std::mutex mutex_;
  std::condition_variable_any called_;
  std::vector<shard::Sign> signs_;
  Duration began_{};
  std::jthread thread_;  // Started at the first need, which most workers never have.
};

}  // namespace tw::net
