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

using Ancestry = Legend::Ancestry;

Ancestry own_part(const ShardSpec& shard, const FederateSpec& federate) {
  if (shard.types[federate.type].kind == abi::Kind::ingress)
    return federate.ingress.client_tags ? Ancestry{} : Ancestry{federate.ingress.progress_every, false};
  const Duration maxwait =
      federate.maxwait.most != forever ? federate.maxwait.most : federate.maxwait.initial;
  return {maxwait != forever ? maxwait : Duration{}, false, shortest_period(federate.timers)};
}

/// Returns whether that changed it.
bool inherit(Ancestry& heir, Ancestry from) {
  const Ancestry both{std::max(heir.planned_wait, from.planned_wait), heir.client_tags || from.client_tags,
                      shorter_period(heir.period, from.period)};
  return std::exchange(heir, both) != both;
}

/// Pairs of classes, each a sender's and its receiver's.
auto feeds_in(const Plan& plan, const std::vector<std::uint32_t>& class_of) {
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
  return feeds;
}

std::vector<Ancestry> ancestries(const Plan& plan, const Legend& legend) {
  std::vector<Ancestry> all(legend.classes.size(), {.client_tags = false});
  std::vector<std::uint32_t> class_of(plan.placements.size());
  for (FederateId id = 0; id < class_of.size(); ++id) {
    const ShardSpec& shard = plan.shards[plan.placements[id].shard];
    const FederateSpec& federate = shard.federates[plan.placements[id].federate];
    class_of[id] = legend.class_of(shard, federate);
    inherit(all[class_of[id]], own_part(shard, federate));
  }
  const auto feeds = feeds_in(plan, class_of);
  const std::vector<Ancestry> own = all;
  for (bool spread = true; std::exchange(spread, false);) {
    for (const auto& [from, to] : feeds) {
      Ancestry legacy = all[from];
      if (own[to].period > Duration{}) legacy.period = {};
      spread |= inherit(all[to], legacy);
    }
  }
  return all;
}

}  // namespace

std::uint32_t Legend::class_of(const ShardSpec& shard, const FederateSpec& federate) const {
  return std::ranges::lower_bound(classes, class_name(shard, federate, by_type), std::less{}) -
         classes.begin();
}

Duration shorter_period(Duration one, Duration other) {
  return one == Duration{} || other == Duration{} ? std::max(one, other) : std::min(one, other);
}

Duration shortest_period(const std::vector<TimerSpec>& timers) {
  Duration shortest{};
  for (const TimerSpec& timer : timers) shortest = shorter_period(shortest, timer.period);
  return shortest;
}

Legend make_legend(const Plan& plan) {
  Legend legend{.classes = class_names(plan, false)};
  if (legend.classes.size() > Legend::most_declarations)
    legend = {.classes = class_names(plan, true), .by_type = true};
  for (const Budget& budget : plan.budgets) legend.budgets.push_back({budget.name, budget.within});
  legend.ancestries = ancestries(plan, legend);
  return legend;
}

}  // namespace tw
