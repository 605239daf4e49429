#pragma once

#include <memory>
#include <mutex>

namespace tw {

/// A value that is replaced now and then, while any thread may read it.
template <class T>
class Latest {
 public:
  Latest() = default;
  Latest(const Latest& other) : value_(other.get()) {}
  Latest& operator=(const Latest&) = delete;

  [[nodiscard]] std::shared_ptr<const T> get() const {
    const std::lock_guard lock{mutex_};
    return value_;
  }

  void set(T value) {
    std::shared_ptr<const T> next = std::make_shared<const T>(std::move(value));
    const std::lock_guard lock{mutex_};
    value_.swap(next);
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const T> value_ = std::make_shared<const T>();
};

}  // namespace tw
