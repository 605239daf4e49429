#pragma once

// Who is who on the two sides of a change. Nothing else decides that.

#include "change/atlas.hpp"

namespace tw::change {

/// The federate that this one was, or `none`. It is known by its name, except that the members of a bank
/// that gets its first keys are known by their indices.
FederateId find_predecessor(const Atlas& before, std::string_view name, std::uint32_t index, bool keyed);

class Lineage {
 public:
  /// Both outlive this.
  Lineage(const Atlas& old_atlas, const Atlas& new_atlas);

  /// Each is `none` if there is no such federate.
  [[nodiscard]] FederateId predecessor(FederateId is) const { return predecessors_[is]; }
  [[nodiscard]] FederateId successor(FederateId was) const { return successors_[was]; }
  /// Whether it lives on under another name, which gives its messages other ids.
  [[nodiscard]] bool renamed(FederateId was) const {
    return successor(was) != none && after.federate(successor(was)).name != before.federate(was).name;
  }
  /// For each of the federate's inputs, the one that it was before, or `none`. A connection is known by its
  /// two ends, and not by its slots.
  [[nodiscard]] const std::vector<std::uint32_t>& old_inputs(FederateId is) const { return old_inputs_[is]; }
  /// See shifted_slots.hpp.
  [[nodiscard]] std::uint32_t shifted_slots(FederateId is) const { return shifted_slots_[is]; }

  const Atlas& before;
  const Atlas& after;

 private:
  [[nodiscard]] std::vector<std::uint32_t> match_inputs(FederateId is) const;

  std::vector<FederateId> predecessors_;
  std::vector<FederateId> successors_;
  std::vector<std::vector<std::uint32_t>> old_inputs_;
  std::vector<std::uint32_t> shifted_slots_;
};

}  // namespace tw::change
