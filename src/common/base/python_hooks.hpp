#pragma once

// What a node asks of Python beyond the ABI of modules. The two are always built together.

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <string>

#include "tagwarden/bytes.hpp"

namespace tw {

/// What one thread is doing in Python's child processes. Whoever owns the thread may watch this, and end a
/// request.
struct ChildCalls {
  /// Shows a request to that child for as long as this lasts.
  class Request {
   public:
    explicit Request(pid_t child);
    ~Request();
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;

    /// Null unless the watcher has ended it.
    [[nodiscard]] const char* why_ended() const;

   private:
    std::uint64_t number_;
  };

  /// The only reason that is not the call's fault.
  static constexpr char suspended[] = "its process was suspended";  // NOLINT(*-c-arrays): its address counts.

  static pid_t child_of(std::uint64_t request) { return static_cast<pid_t>(request); }
  void end(std::uint64_t overdue, const char* reason) {
    why = reason;
    ended = overdue;
  }

  std::atomic<bool> is_inside =
      false;  // It may be waiting for a child to start, or for another thread's call.
  /// Zero between requests. Otherwise a number for this one alone, with the child's id in its low half.
  std::atomic<std::uint64_t> request = 0;
  std::atomic<std::uint64_t> ended = 0;
  std::atomic<const char*> why = nullptr;
  std::uint64_t serial = 0;
};
inline constinit thread_local ChildCalls child_calls;

inline ChildCalls::Request::Request(pid_t child)
    : number_((++child_calls.serial << 32U) | static_cast<std::uint32_t>(child)) {
  child_calls.request.store(number_, std::memory_order_release);
}

inline ChildCalls::Request::~Request() { child_calls.request.store(0, std::memory_order_release); }

inline const char* ChildCalls::Request::why_ended() const {
  return child_calls.ended == number_ ? child_calls.why.load() : nullptr;
}

/// The interpreter has this too.
class InterpreterLock {
 public:
  virtual ~InterpreterLock() = default;

  /// What stands for the calling thread from now on. It waits for the lock.
  virtual const void* enrol() = 0;
  /// Whether another thread than that one has the lock, and lets nobody else have a turn. It learns that only
  /// by being asked again and again. It neither waits nor allocates.
  virtual bool is_kept_from(const void* thread) = 0;
  /// Whether a thread that sleeps on the futex at this address waits for the lock.
  [[nodiscard]] virtual bool has_futex(std::uintptr_t address) const = 0;
};

/// A federate that saves more than sound copies need agree on.
class StateJudge {
 public:
  virtual ~StateJudge() = default;
  [[nodiscard]] virtual bool is_in_state(ByteView saved) const = 0;
  /// For people to read.
  [[nodiscard]] virtual std::string state_as_json() const = 0;
};

/// A sink that judges a delivery again once it has the lock.
class LateJudge {
 public:
  virtual ~LateJudge() = default;
  [[nodiscard]] virtual bool last_was_stale() const = 0;
};

}  // namespace tw
