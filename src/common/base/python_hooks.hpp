#pragma once

// What a node asks of Python's plug-in beyond the ABI of modules. The two are always built together.

#include <cstdint>
#include <string>

#include "tagwarden/bytes.hpp"

namespace tw {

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
