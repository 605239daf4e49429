#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <memory>

namespace tw::shard {

/// A second thread beside a worker, for work that cannot be cut into quanta: above all, a module's calls on a
/// large state. It runs jobs in order, destroys each, and then wakes the worker.
class SideThread {
 public:
  virtual ~SideThread() = default;
  virtual void post(std::function<void()> job) = 0;
};

/// A value that the worker and its side thread work on in turn. With no side thread the worker does it all.
template <class T>
class SideWork {
 public:
  explicit SideWork(SideThread* side) : side_(side) {}
  SideWork(SideThread* side, T value) : side_(side) { shared_->value = std::move(value); }
  SideWork(const SideWork&) = delete;
  ~SideWork() {
    if (side_ != nullptr) side_->post([last = std::move(shared_)] {});
  }

  /// `job` takes the value, and owns all else that it uses. What it throws comes out of `value`.
  template <class Job>
  void run(bool is_long, Job job) {
    if (!is_long || side_ == nullptr) return job(shared_->value);
    shared_->busy = true;
    side_->post([shared = shared_, job = std::move(job)]() mutable {
      try {
        job(shared->value);
      } catch (...) {
        shared->failure = std::current_exception();
      }
      shared->busy = false;
    });
  }

  /// While it is, call nothing else.
  [[nodiscard]] bool is_busy() const { return shared_->busy; }
  [[nodiscard]] T& value() const {
    if (shared_->failure) std::rethrow_exception(shared_->failure);
    return shared_->value;
  }

 private:
  struct Shared {
    T value{};
    std::exception_ptr failure;
    std::atomic<bool> busy = false;
  };

  SideThread* side_;
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

/// When a copy's work on states is too long for its worker, and where it goes then.
struct LongWork {
  /// It outlives the worker. With none, every snapshot is taken by the worker, in one record.
  SideThread* side = nullptr;
  /// About what a quantum can save, load or replay.
  std::size_t from_bytes = 256 * std::size_t{1024};

  [[nodiscard]] std::size_t piece_bytes() const { return from_bytes / 4; }
};

}  // namespace tw::shard
