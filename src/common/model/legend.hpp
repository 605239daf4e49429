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

  /// What the federation file lets a class, and all that feeds it, do to its progress.
  struct Ancestry {
    Duration planned_wait{};  // The longest finite maxwait, or `progress_every` of a stamped port.
    bool client_tags = true;  // A client may hold it back for as long as it likes.
    Duration period{};        // The shortest of the nearest timers, its own or upstream. Zero with none.

    friend bool operator==(const Ancestry&, const Ancestry&) = default;
  };

  /// A class is the federates of one declaration. With more declarations than this, it is those of one type.
  static constexpr std::size_t most_declarations = 100;

  std::vector<NamedBudget> budgets;  // As in Plan::budgets.
  std::vector<std::string> classes;  // Sorted.
  bool by_type = false;
  static constexpr std::size_t format_1_fields = 3;
  std::vector<Ancestry> ancestries;  // By class.

  [[nodiscard]] Ancestry ancestry_of(std::uint32_t federate_class) const {
    return ancestries.empty() ? Ancestry{} : ancestries[federate_class];
  }
  /// The federate's position in `classes`.
  [[nodiscard]] std::uint32_t class_of(const ShardSpec& shard, const FederateSpec& federate) const;
};

Legend make_legend(const Plan& plan);

/// In these two, a period of zero is none.
Duration shorter_period(Duration one, Duration other);
Duration shortest_period(const std::vector<TimerSpec>& timers);

}  // namespace tw
