#include "node/differences.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "plan/lookup.hpp"
#include "tagwarden/codec.hpp"

namespace tw::node {
namespace {

class Findings {
 public:
  template <class... Arguments>
  void add(fmt::format_string<Arguments...> text, Arguments&&... arguments) {
    if (lines.size() < most) lines.push_back(fmt::format(text, std::forward<Arguments>(arguments)...));
  }

  template <class T>
  void compare(const T& now, const T& stored, std::string_view what, std::string_view whose) {
    if (to_bytes(now) != to_bytes(stored)) add("{} has a change in its {}", whose, what);
  }

  std::vector<std::string> lines;

 private:
  static constexpr std::size_t most = 10;
};

/// A channel, named by the shard that writes it.
using Source = std::pair<ShardId, Channel>;
using Wire = std::tuple<std::uint16_t, Source, Duration, bool, Duration>;

Wire wire(std::uint16_t port, Source source, Delay delay, Duration absent_after) {
  return {port, source, delay.after, delay.microstep, absent_after};
}

Source source_of(const Plan& plan, FederateId id, std::uint16_t output, std::uint32_t slot) {
  return {plan.placements[id].shard, plan::spec_of(plan, id).outputs[output].first_channel + slot};
}

void compare_names(const Federation& federation, const Plan& plan, Findings& findings) {
  std::vector<std::string_view> now;
  const std::vector<std::string> before = plan::federate_names(plan);
  now.reserve(federation.federates.size());
  for (const FederateDecl& federate : federation.federates) now.emplace_back(federate.name);
  if (std::ranges::equal(now, before)) return;
  std::set<std::string_view> gone{before.begin(), before.end()};
  for (const std::string_view name : now) {
    if (gone.erase(name) == 0) findings.add("{} is new", name);
  }
  for (const std::string_view name : gone) findings.add("{} is gone", name);
  if (findings.lines.empty()) findings.add("the federates are in another order");
}

void compare_type(const abi::TypeInfo& now, const abi::TypeInfo& before, Findings& findings) {
  const std::string whose = "the type " + now.name;
  findings.compare(now.kind, before.kind, "kind", whose);
  findings.compare(now.has_fail_safe, before.has_fail_safe, "fail-safe", whose);
  findings.compare(now.state_version, before.state_version, "state version", whose);
  findings.compare(now.params, before.params, "parameters", whose);
  findings.compare(now.inputs, before.inputs, "inputs", whose);
  findings.compare(now.outputs, before.outputs, "outputs", whose);
  findings.compare(now.actions, before.actions, "actions", whose);
  findings.compare(now.timers, before.timers, "timers", whose);
  findings.compare(now.reactions, before.reactions, "reactions", whose);
}

void compare_types(const Federation& federation, const Plan& plan, Findings& findings) {
  std::set<std::uint32_t> compared;
  for (FederateId id = 0; id < plan.placements.size(); ++id) {
    const FederateDecl& federate = federation.federates[id];
    const abi::TypeInfo& now = federation.types[federate.type];
    const abi::TypeInfo& before = plan::shard_of(plan, id).types[plan::spec_of(plan, id).type];
    if (now.name != before.name) {
      findings.add("{} is now of type {}, and was of type {}", federate.name, now.name, before.name);
    } else if (compared.insert(federate.type).second) {
      compare_type(now, before, findings);
    }
  }
}

void compare_settings(const Federation& federation, const Plan& plan, Findings& findings) {
  for (FederateId id = 0; id < plan.placements.size(); ++id) {
    const FederateDecl& now = federation.federates[id];
    const FederateSpec& before = plan::spec_of(plan, id);
    const ShardSpec& shard = plan::shard_of(plan, id);
    findings.compare(now.params, before.params, "params", now.name);
    findings.compare(now.timers, before.timers, "timers", now.name);
    findings.compare(now.deadline, before.deadline, "deadline", now.name);
    findings.compare(now.command_period, before.command_period, "command period", now.name);
    findings.compare(now.ingress.client_tags, before.ingress.client_tags, "way of tagging", now.name);
    findings.compare(now.pin, shard.pinned ? shard.copies.front().node : none, "pin", now.name);
    if (!now.auto_maxwait) findings.compare(now.maxwait, before.maxwait, "maxwait", now.name);
    if (!std::ranges::equal(now.output_widths, before.outputs, {}, {}, &OutputSpec::width)) {
      findings.add("{} has a change in the width of its outputs", now.name);
    }
  }
  findings.compare(federation.retention, plan.shards.front().retention, "retention", "the federation");

  const auto essentials = [](std::vector<Budget> budgets) {
    for (Budget& budget : budgets) budget.location = {};
    return budgets;
  };
  findings.compare(essentials(federation.budgets), essentials(plan.budgets), "budgets", "the federation");
}

std::vector<Source> sources_of_channels(const Plan& plan, const ShardSpec& shard) {
  std::vector<Source> sources;
  for (Channel own = 0, count = shard.own_channels(); own < count; ++own) sources.emplace_back(shard.id, own);
  for (const InboundLinkSpec& link : shard.inbound) {
    const auto outbound = std::ranges::find(plan.shards[link.from].outbound, shard.id, &OutboundLinkSpec::to);
    for (const Channel channel : outbound->channels) sources.emplace_back(link.from, channel);
  }
  return sources;
}

void compare_wiring(const Federation& federation, const Plan& plan, Findings& findings) {
  std::vector<std::vector<Wire>> wires(federation.federates.size());
  for (const Connection& connection : federation.connections) {
    const Source source = source_of(plan, connection.from, connection.output, connection.output_slot);
    wires[connection.to].push_back(wire(connection.input, source, connection.delay, connection.absent_after));
  }
  std::map<std::string, Source> subscribers;
  for (const ShardSpec& shard : plan.shards) {
    const std::vector<Source> sources = sources_of_channels(plan, shard);
    for (const FederateSpec& federate : shard.federates) {
      std::vector<Wire> before;
      before.reserve(federate.inputs.size());
      for (const InputSpec& input : federate.inputs) {
        before.push_back(wire(input.port, sources[input.channel], input.delay, input.absent_after));
      }
      std::ranges::sort(before);
      std::ranges::sort(wires[federate.id]);
      if (before != wires[federate.id])
        findings.add("{} has a change in the connections to it", federate.name);
    }
    for (const SubscriberSpec& subscriber : shard.subscribers) {
      subscribers[subscriber.name] = sources[subscriber.channel];
    }
  }
  for (const Subscriber& now : federation.subscribers) {
    const auto before = subscribers.extract(now.name);
    if (!before || before.mapped() != source_of(plan, now.from, now.output, now.output_slot)) {
      findings.add("the subscriber {} is new, or reads another output", now.name);
    }
  }
  for (const auto& [name, source] : subscribers) findings.add("the subscriber {} is gone", name);
}

}  // namespace

std::vector<std::string> differences(const Federation& federation, const Plan& plan) {
  Findings findings;
  // Each step relies on those before it having found nothing.
  for (const auto step : {compare_names, compare_types, compare_settings, compare_wiring}) {
    if (findings.lines.empty() && !plan.shards.empty()) step(federation, plan, findings);
  }
  return findings.lines;
}

std::vector<std::string> differences(const Cluster& cluster, const Cluster& before) {
  Findings findings;
  if (cluster.nodes.size() != before.nodes.size()) {
    findings.add("it has {} nodes, and had {}", cluster.nodes.size(), before.nodes.size());
    return findings.lines;
  }
  for (std::size_t i = 0; i < cluster.nodes.size(); ++i) {
    const NodeSpec& node = cluster.nodes[i];
    if (node.name != before.nodes[i].name)
      findings.add("node {} is {}, and was {}", i, node.name, before.nodes[i].name);
    findings.compare(node.threads, before.nodes[i].threads, "threads", node.name);
  }
  if (cluster.copies != before.copies)
    findings.add("it has {} copies, and had {}", cluster.copies, before.copies);
  findings.compare(cluster.hop, before.hop, "hop", "it");
  findings.compare(cluster.reserve, before.reserve, "reserve", "it");
  findings.compare(cluster.max_skew, before.max_skew, "max_skew", "it");
  return findings.lines;
}

std::vector<std::string> differences(const abi::Catalog& catalog, std::span<const ShardSpec> shards) {
  Findings findings;
  std::set<std::string_view> compared;
  for (const ShardSpec& shard : shards) {
    for (const abi::TypeInfo& before : shard.types) {
      // A port without a driver has a type of its own making.
      if (before.name.starts_with("ingress ") || !compared.insert(before.name).second) continue;
      if (const abi::Type* now = catalog.find(before.name)) {
        compare_type(now->info(), before, findings);
      } else {
        findings.add("the type {} is gone", before.name);
      }
    }
  }
  return findings.lines;
}

}  // namespace tw::node
