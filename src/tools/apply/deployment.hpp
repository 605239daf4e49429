#pragma once

// New code takes up to three versions: a trial on a few members, a trial on all outside billing, and the
// confirmation. A trial's end is logged with its start, so this may die at any moment.

#include "apply/coordinator.hpp"
#include "apply/edit.hpp"

namespace tw::apply {

/// Looks after a running federation, on sockets or in the simulator.
class HarmWatch {
 public:
  virtual ~HarmWatch() = default;
  /// How long a trial that begins a lead time from now must last, to see those federates at work. Zero if
  /// there are to be no trials.
  virtual Duration length(const std::vector<FederateId>& witnesses) = 0;
  /// A trial has just begun, at the tag `from`. Returns the first harm at once, and otherwise once the
  /// `witnesses` have run and its length has passed.
  virtual std::optional<std::string> watch(const std::string& what, const std::vector<FederateId>& witnesses,
                                           Time from) = 0;
  /// Releases the federates that have been quarantined since it was made.
  virtual void release_casualties() = 0;
  /// The same as `watch` for code that is confirmed and has had no trial. Only a failure counts.
  virtual std::optional<std::string> find_failure(const std::vector<FederateId>& federates, Time from) = 0;
};

/// Takes the edit through its versions. The nodes have its modules. `author` is random.
Outcome deploy(const Plan& stored, const Edit& edit, Coordinator& coordinator, HarmWatch& watch,
               std::uint64_t author);

}  // namespace tw::apply
