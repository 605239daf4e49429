#include "model/legend.hpp"

#include <set>
#include <utility>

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

Duration own_wait(const ShardSpec& shard, const FederateSpec& federate) {
  if (shard.types[federate.type].kind == abi::Kind::ingress)
    return federate.ingress.client_tags ? Duration{} : federate.ingress.progress_every;
  const Maxwait& maxwait = federate.maxwait;
  if (maxwait.most != forever) return maxwait.most;
  return maxwait.initial != forever ? maxwait.initial : Duration{};
}

std::vector<Duration> planned_waits(const Plan& plan, const Legend& legend) {
  std::vector<std::uint32_t> class_of(plan.placements.size());
  std::vector<Duration> waits(legend.classes.size());
  for (FederateId id = 0; id < class_of.size(); ++id) {
    const ShardSpec& shard = plan.shards[plan.placements[id].shard];
    const FederateSpec& federate = shard.federates[plan.placements[id].federate];
    class_of[id] = legend.class_of(shard, federate);
    waits[class_of[id]] = std::max(waits[class_of[id]], own_wait(shard, federate));
  }
  std::set<std::pair<std::uint32_t, std::uint32_t>> feeds;
  for (const ShardSpec& shard : plan.shards) {
    std::vector<FederateId> senders;  // By channel.
    for (const FederateSpec& federate : shard.federates) {
      for (const OutputSpec& output : federate.outputs)
        senders.insert(senders.end(), output.width, federate.id);
    }
    for (const InboundLinkSpec& link : shard.inbound) {
      for (const ImportSpec& import : link.imports) senders.push_back(import.sender);
    }
    for (const FederateSpec& federate : shard.federates) {
      for (const InputSpec& input : federate.inputs)
        feeds.emplace(class_of[senders[input.channel]], class_of[federate.id]);
    }
  }
  for (bool spread = true; std::exchange(spread, false);) {
    for (const auto& [from, to] : feeds) {
      spread = spread || waits[from] > waits[to];
      waits[to] = std::max(waits[to], waits[from]);
    }
  }
  return waits;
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
  legend.planned_waits = planned_waits(plan, legend);
  return legend;
}

}  // namespace tw
