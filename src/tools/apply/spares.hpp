#pragma once

// Puts spare members in use. What is sent to a spare is dropped, so each begins before any that sends to it,
// and all of them before the file's other edits. Each group takes a version of its own.
// If one gets both code and params, they begin after the code has passed, since a beginning cannot be undone.

#include <set>

#include "apply/coordinator.hpp"
#include "apply/edit.hpp"

namespace tw::apply {

class SpareEdit {
 public:
  /// As for an Edit. The plans outlive this.
  SpareEdit(const Plan& stored, InForce in_force, const Plan& wanted);

  [[nodiscard]] const std::vector<std::string>& obstacles() const { return obstacles_; }
  /// If they must begin after those federates' new code, the settings to bring that with.
  [[nodiscard]] std::optional<Plan> settings_before_them(const std::vector<FederateId>& with_new_code) const;
  /// Why they cannot begin that late: a sender's new code or params may already tell it to send to them.
  [[nodiscard]] std::optional<std::string> objection_to_waiting(
      const std::vector<FederateId>& with_new_code) const;
  /// The other edits may follow only if this is in force.
  Outcome make(Coordinator& coordinator, std::uint64_t author);
  /// With the versions that it has made.
  [[nodiscard]] const InForce& in_force() const { return in_force_; }

 private:
  [[nodiscard]] bool gets_other_params(FederateId id) const;
  void put_in_order(std::set<FederateId> left);
  /// Those in which the version in force has put spares in use.
  [[nodiscard]] std::vector<ShardId> beginning_shards() const;

  const Plan& stored_;
  const Plan& wanted_;
  InForce in_force_;
  std::set<FederateId> beginning_;
  std::vector<std::vector<FederateId>> groups_;
  std::vector<std::string> obstacles_;
};

}  // namespace tw::apply
