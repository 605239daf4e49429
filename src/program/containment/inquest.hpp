#pragma once

// A thread that a federate or a module has started may crash at any time, and a pool's works for whoever
// gives it a job. So neither its starter nor a call that happens to be under way need be at fault. But a call
// that waits for the thread never ends, and the inquest waits to see which that is.

#include <optional>

#include "containment/offspring.hpp"
#include "containment/thread_stat.hpp"
#include "containment/trap.hpp"

namespace tw::containment {

/// While this lasts, calls on the thread that made it answer for the threads that they start or wait for.
class Party {
 public:
  Party(Trap& trap, const ThreadStat& stat);
  ~Party();
  Party(const Party&) = delete;
  Party& operator=(const Party&) = delete;

  /// A crash that no call waited for, with the federate that started the thread. The node must restart.
  static std::optional<Verdict> take_loss();
  [[nodiscard]] bool has_loss() const { return loss_ != nullptr; }
  /// That call has passed its time limit during an inquest.
  void note_overdue(std::uint64_t call) { overdue_ = call; }

 private:
  friend class Inquest;

  Trap& trap_;
  const ThreadStat& stat_;
  std::weak_ptr<Guardian> latest_brood_;
  std::uint64_t suspect_ = 0;  // The call that has been under way since the crash.
  bool is_stuck_ = false;      // It is overdue.
  std::atomic<std::uint64_t> overdue_ = 0;
  std::atomic<const Verdict*> loss_ = nullptr;
};

/// Once, before any module is loaded.
void prepare_inquests();
/// Until this is called, a thread's crash ends the process.
void allow_inquests(Legacy& legacy);
/// Those of the live threads that its calls have started.
std::int64_t page_faults_of_helpers(FederateId federate);
/// Meanwhile no call is to be abandoned for its time, since it may only be held up by the crash.
bool is_inquest_open();

}  // namespace tw::containment
