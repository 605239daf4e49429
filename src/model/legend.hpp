#pragma once

#include <string>
#include <vector>

#include "model/plan.hpp"

namespace tw {

/// The few names that a federation's figures are filed under. Every node has the same.
struct Legend {
  struct NamedBudget {
    std::string name;
    Duration within{};
  };

  /// A class is the federates of one declaration. With more declarations than this, it is those of one type.
  static constexpr std::size_t most_declarations = 100;

  std::vector<NamedBudget> budgets;  // As in Plan::budgets.
  std::vector<std::string> classes;  // Sorted.
  bool by_type = false;

  /// The federate's position in `classes`.
  [[nodiscard]] std::uint32_t class_of(const ShardSpec& shard, const FederateSpec& federate) const;
};

Legend make_legend(const Plan& plan);

}  // namespace tw
