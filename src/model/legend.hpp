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
  static constexpr std::size_t format_1_fields = 3;
  std::vector<Duration> planned_waits;  // By class.

  /// The longest that the federation file lets any ancestor of the class keep it waiting: by a finite
  /// maxwait, or as a stamped port that seldom announces its silence.
  [[nodiscard]] Duration planned_wait(std::uint32_t federate_class) const {
    return planned_waits.empty() ? Duration{} : planned_waits[federate_class];
  }

  /// The federate's position in `classes`.
  [[nodiscard]] std::uint32_t class_of(const ShardSpec& shard, const FederateSpec& federate) const;
};

Legend make_legend(const Plan& plan);

}  // namespace tw
