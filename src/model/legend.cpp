#include "model/legend.hpp"

#include <set>

namespace tw {
namespace {

std::string_view class_name(const ShardSpec& shard, const FederateSpec& federate, bool by_type) {
  if (!by_type) return std::string_view{federate.name}.substr(0, federate.name.find('['));
  const abi::TypeInfo& type = shard.types[federate.type];
  // Each ingress declaration has a type of its own.
  return type.kind == abi::Kind::ingress ? "ingress" : std::string_view{type.name};
}

std::vector<std::string> class_names(const Plan& plan, bool by_type) {
  std::set<std::string_view> names;
  for (const ShardSpec& shard : plan.shards) {
    for (const FederateSpec& federate : shard.federates) names.insert(class_name(shard, federate, by_type));
  }
  return {names.begin(), names.end()};
}

}  // namespace

std::uint32_t Legend::class_of(const ShardSpec& shard, const FederateSpec& federate) const {
  return std::ranges::lower_bound(classes, class_name(shard, federate, by_type), std::less{}) -
         classes.begin();
}

Legend make_legend(const Plan& plan) {
  Legend legend{.classes = class_names(plan, false)};
  if (legend.classes.size() > Legend::most_declarations)
    legend = {.classes = class_names(plan, true), .by_type = true};
  for (const Budget& budget : plan.budgets) legend.budgets.push_back({budget.name, budget.within});
  return legend;
}

}  // namespace tw
