#pragma once

// New code takes several versions: a trial on a few members, and then the code for all with the file's
// settings. If either does harm, the way back follows. Otherwise a last one gives it any backlog, which
// cannot be undone.

#include "apply/code_edit.hpp"
#include "apply/coordinator.hpp"

namespace tw::apply {

/// Looks after a running federation, on sockets or in the simulator.
class HarmWatch {
 public:
  static constexpr Duration between_renewals = std::chrono::seconds{10};

  virtual ~HarmWatch() = default;
  /// Waits until the federates have moved and the `witnesses` have run, and then for a trial's length.
  /// Returns the first harm at once. Meanwhile it calls `renew` at each `between_renewals`.
  virtual std::optional<std::string> watch(const std::string& what, const std::vector<FederateId>& witnesses,
                                           const std::function<void()>& renew) = 0;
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
