#include <fmt/format.h>

#include <map>
#include <set>

#include "base/text.hpp"
#include "change/review.hpp"
#include "tagwarden/codec.hpp"

namespace tw::change {
namespace {

/// The names of the parts that differ.
class Parts {
 public:
  template <class T>
  Parts& operator()(std::string_view name, const T& before, const T& after) {
    if (to_bytes(before) != to_bytes(after)) names_.push_back(name);
    return *this;
  }

  void report(std::vector<Edit>& edits, const char* kind, const std::string& name) const {
    if (!names_.empty()) edits.push_back({kind, name, fmt::format("{}", fmt::join(names_, ", "))});
  }

 private:
  std::vector<std::string_view> names_;
};

void compare_clusters(const Cluster& before, const Cluster& after, std::vector<Edit>& edits) {
  std::map<std::string, std::uint32_t> gone;
  for (const NodeSpec& node : before.nodes) gone[node.name] = node.threads;
  for (const NodeSpec& node : after.nodes) {
    if (const auto old = gone.extract(node.name)) {
      Parts{}("threads", old.mapped(), node.threads).report(edits, "node changed", node.name);
    } else {
      edits.push_back({"node added", node.name});
    }
  }
  for (const auto& [name, threads] : gone) edits.push_back({"node removed", name});
  Parts{}("copies", before.copies, after.copies)("hop", before.hop, after.hop)(
      "reserve", before.reserve, after.reserve)("max_skew", before.max_skew, after.max_skew)
      .report(edits, "settings changed", "the cluster");
}

void compare_types(const abi::TypeInfo& before, const abi::TypeInfo& after, std::vector<Edit>& edits) {
  if (before.state_version != after.state_version) {
    edits.push_back({"state migrated", after.name,
                     fmt::format("from version {} to {}", before.state_version, after.state_version)});
  }
  Parts{}("kind", before.kind, after.kind)("parameters", before.params, after.params)(
      "inputs", before.inputs, after.inputs)("outputs", before.outputs, after.outputs)(
      "actions", before.actions, after.actions)("timers", before.timers, after.timers)(
      "reactions", before.reactions, after.reactions)("fail-safe", before.has_fail_safe, after.has_fail_safe)
      .report(edits, "type changed", after.name);
}

void compare_settings(const FederateSpec& before, const FederateSpec& after, std::vector<Edit>& edits) {
  Parts{}("params", before.params, after.params)("maxwait", before.maxwait, after.maxwait)(
      "timers", before.timers, after.timers)("deadline", before.deadline, after.deadline)(
      "command period", before.command_period, after.command_period)(
      "ingress", before.ingress, after.ingress)("complete", before.complete, after.complete)
      .report(edits, "settings changed", after.name);
}

void compare_inputs(const Atlas& before, FederateId was, const Atlas& after, FederateId is,
                    std::vector<Edit>& edits) {
  const std::vector<InputSpec>& old_inputs = before.federate(was).inputs;
  std::vector<bool> kept(old_inputs.size());
  std::size_t shifted = 0;
  const std::vector<std::uint32_t> matches = match_inputs(before, was, after, is);
  for (std::uint32_t input = 0; input < matches.size(); ++input) {
    if (matches[input] == none) {
      edits.push_back({"connection added", after.connection_name(is, input)});
      continue;
    }
    kept[matches[input]] = true;
    const InputSpec& old = old_inputs[matches[input]];
    const InputSpec& now = after.federate(is).inputs[input];
    shifted += old.slot == now.slot ? 0 : 1;
    if (old.delay.apply({}) != now.delay.apply({}) || old.absent_after != now.absent_after) {
      Parts{}("delay", old.delay, now.delay)("absent_after", old.absent_after, now.absent_after)
          .report(edits, "connection changed", after.connection_name(is, input));
    }
  }
  for (std::uint32_t input = 0; input < kept.size(); ++input) {
    if (!kept[input]) edits.push_back({"connection removed", before.connection_name(was, input)});
  }
  if (shifted > 0) {
    edits.push_back(
        {"slots shifted", after.federate(is).name,
         fmt::format("{} of its connections get another slot, and its state is not rearranged", shifted)});
  }
}

void compare_federates(const Atlas& before, const Atlas& after, std::vector<Edit>& edits) {
  const auto leader = [](const Atlas& atlas, FederateId id) -> const std::string& {
    return atlas.plan().cluster.nodes[atlas.shard(id).copies.front().node].name;
  };
  std::set<std::string_view> types;
  for (FederateId is = 0; is < after.size(); ++is) {
    const std::string& name = after.federate(is).name;
    const std::string& type = after.type(is).name;
    const FederateId was = before.find(name);
    if (was == none) {
      edits.push_back({"federate added", name, fmt::format("{} on {}", type, leader(after, is))});
      for (std::uint32_t input = 0; input < after.sources(is).size(); ++input)
        edits.push_back({"connection added", after.connection_name(is, input)});
      continue;
    }
    if (before.type(was).name != type) {
      edits.push_back({"federate retyped", name, fmt::format("from {} to {}", before.type(was).name, type)});
    } else if (types.insert(type).second) {
      compare_types(before.type(was), after.type(is), edits);
    }
    compare_settings(before.federate(was), after.federate(is), edits);
    compare_inputs(before, was, after, is, edits);
    if (leader(before, was) != leader(after, is))
      edits.push_back(
          {"federate moved", name, fmt::format("from {} to {}", leader(before, was), leader(after, is))});
  }
  for (FederateId was = 0; was < before.size(); ++was) {
    if (after.find(before.federate(was).name) == none)
      edits.push_back({"federate removed", before.federate(was).name});
  }
}

std::map<std::string, std::string> subscribers_of(const Plan& plan) {
  std::map<std::string, std::string> outputs;
  for (const ShardSpec& shard : plan.shards) {
    for (const SubscriberSpec& subscriber : shard.subscribers)
      outputs[subscriber.name] = shard.channel_name(subscriber.channel);
  }
  return outputs;
}

void compare_subscribers(const Plan& before, const Plan& after, std::vector<Edit>& edits) {
  std::map<std::string, std::string> gone = subscribers_of(before);
  for (const auto& [name, output] : subscribers_of(after)) {
    const auto old = gone.extract(name);
    if (!old) edits.push_back({"subscriber added", name, output});
    if (old && old.mapped() != output)
      edits.push_back({"subscriber changed", name, fmt::format("from {} to {}", old.mapped(), output)});
  }
  for (const auto& [name, output] : gone) edits.push_back({"subscriber removed", name, output});
}

auto budgets_of(const Atlas& atlas) {
  std::map<std::string, Duration> budgets;
  for (const Budget& budget : atlas.plan().budgets) budgets[budget.name] = budget.within;
  return budgets;
}

}  // namespace

std::vector<Edit> compare(const Atlas& before, const Atlas& after) {
  std::vector<Edit> edits;
  compare_clusters(before.plan().cluster, after.plan().cluster, edits);
  compare_federates(before, after, edits);
  compare_subscribers(before.plan(), after.plan(), edits);
  if (budgets_of(before) != budgets_of(after))
    edits.push_back({"settings changed", "the federation", "budgets"});
  Parts{}("name", before.plan().name, after.plan().name)("retention", before.plan().shards.front().retention,
                                                         after.plan().shards.front().retention)
      .report(edits, "settings changed", "the federation");
  std::ranges::stable_sort(edits, {}, &Edit::kind);
  return edits;
}

}  // namespace tw::change
