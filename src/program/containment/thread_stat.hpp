#pragma once

#include <sys/types.h>

#include <cstdint>

#include "storage/descriptor.hpp"
#include "tagwarden/time.hpp"

namespace tw::containment {

/// What the kernel says of a thread. Nothing is allocated.
class ThreadStat {
 public:
  /// Of the calling thread.
  ThreadStat();
  /// Of another in this process.
  explicit ThreadStat(pid_t thread);
  /// Of the first thread of another process.
  static ThreadStat of_process(pid_t process);

  /// Whether it sleeps of its own accord. One that waits for a processor or for a page does not.
  [[nodiscard]] bool is_asleep() const;
  /// How often it has touched a page that the kernel had yet to give it.
  [[nodiscard]] std::int64_t page_faults() const;
  /// Whether a signal or a debugger has stopped it.
  [[nodiscard]] bool is_suspended() const;
  [[nodiscard]] Duration cpu_time() const;
  /// Of its whole process.
  [[nodiscard]] std::int64_t resident_bytes() const;

 private:
  explicit ThreadStat(storage::Descriptor file) : file_(std::move(file)) {}
  [[nodiscard]] std::int64_t number(int field) const;

  storage::Descriptor file_;
};

}  // namespace tw::containment
