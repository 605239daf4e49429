#pragma once

#include <sys/types.h>

#include <cstdint>

#include "storage/descriptor.hpp"

namespace tw::containment {

/// What the kernel says of a thread of this process. Nothing is allocated.
class ThreadStat {
 public:
  /// Of the calling thread.
  ThreadStat();
  explicit ThreadStat(pid_t thread);

  /// Whether it sleeps of its own accord. One that waits for a processor or for a page does not.
  [[nodiscard]] bool is_asleep() const;
  /// How often it has touched a page that the kernel had yet to give it.
  [[nodiscard]] std::int64_t page_faults() const;

 private:
  storage::Descriptor file_;
};

}  // namespace tw::containment
