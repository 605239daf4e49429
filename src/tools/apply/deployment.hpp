#pragma once

// New code takes up to three versions: a trial on a few members, the code for all with the file's settings,
// and the way back if either does harm.

#include "apply/code_edit.hpp"
#include "apply/coordinator.hpp"

namespace tw::apply {

/// Looks after a running federation, on sockets or in the simulator.
class HarmWatch {
 public:
  virtual ~HarmWatch() = default;
  /// Waits until the federates have moved, and then for a trial's length. Returns the first harm at once.
  virtual std::optional<std::string> watch(const std::string& what) = 0;
  /// No `watch` takes longer.
  [[nodiscard]] virtual Duration longest() const = 0;
  /// Releases the federates that have been quarantined since it was made.
  virtual void release_casualties() = 0;
};

struct Deployment {
  const Plan& stored;
  const history::Edition& in_force;
  const Plan& wanted;  // As for an Edit.
  const CodeEdit& code;
  std::vector<std::string> backlog;
};

/// The nodes have the code. `author` is random.
Outcome deploy(const Deployment& deployment, Coordinator& coordinator, HarmWatch& watch,
               std::uint64_t author);

}  // namespace tw::apply
