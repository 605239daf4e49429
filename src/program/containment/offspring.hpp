#pragma once

// Threads that users' code starts have no call that a trap could abandon.

#include <memory>

#include "containment/verdict.hpp"

namespace tw::containment {

/// Answers for some threads.
class Guardian {
 public:
  virtual ~Guardian() = default;
  // These two are called on each thread, as it begins and as it ends in good order.
  virtual void gain_thread() {}
  virtual void end_thread() {}
  /// Is called on a thread that has failed, and will never go on. It must be safe in a signal handler. The
  /// process ends unless this taints the legacy.
  virtual void lose_thread(Offence offence, const void* place) = 0;
};

/// From now on each new thread has a signal stack, and the guardian of the thread that started it. It starts
/// with the signals of faults unblocked, or the kernel would end the process at once for one.
void follow_new_threads();

/// For the threads that the calling one starts from now on, and for theirs.
void appoint(std::shared_ptr<Guardian> guardian);

/// `choose` is called on each thread that starts another. Unless it returns null, it overrules `appoint`.
void choose_guardians_by(std::shared_ptr<Guardian> (*choose)());

/// That of the calling thread, or null. It is safe in a signal handler.
Guardian* own_guardian();

}  // namespace tw::containment
