#pragma once

// What a node asks of Python's plug-in beyond the ABI of modules. The two are always built together.

namespace tw {

/// The interpreter has this too.
class InterpreterLock {
 public:
  virtual ~InterpreterLock() = default;

  /// What stands for the calling thread from now on. It waits for the lock.
  virtual const void* enrol() = 0;
  /// Null if nobody has it. It neither waits nor allocates.
  [[nodiscard]] virtual const void* holder() const = 0;
};

/// A sink that judges a delivery again once it has the lock.
class LateJudge {
 public:
  virtual ~LateJudge() = default;
  [[nodiscard]] virtual bool last_was_stale() const = 0;
};

}  // namespace tw
