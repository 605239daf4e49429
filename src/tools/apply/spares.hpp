#pragma once

// Puts spare members in use. What is sent to a spare is dropped, so each begins before any that sends to it,
// and all of them before the file's other edits. Each group takes a version of its own.

#include <set>

#include "apply/coordinator.hpp"

namespace tw::apply {

class SpareEdit {
 public:
  /// As for an Edit. The plans outlive this.
  SpareEdit(const Plan& stored, history::Edition in_force, const Plan& wanted);

  [[nodiscard]] const std::vector<std::string>& obstacles() const { return obstacles_; }
  /// The other edits may follow only if this is in force.
  Outcome make(Coordinator& coordinator, std::uint64_t author);
  /// The last that it has seen in force.
  [[nodiscard]] const history::Edition& edition() const { return edition_; }

 private:
  void put_in_order(std::set<FederateId> left);
  /// Those in which the version in force has put spares in use.
  [[nodiscard]] std::vector<ShardId> beginning_shards() const;

  const Plan& stored_;
  const Plan& wanted_;
  history::Edition edition_;
  std::vector<std::vector<FederateId>> groups_;
  std::vector<std::string> obstacles_;
};

}  // namespace tw::apply
