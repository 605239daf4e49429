#include "change/compare.hpp"

#include <map>
#include <numeric>
#include <set>

#include "base/facts.hpp"
#include "base/growth.hpp"
#include "change/edited_rows.hpp"
#include "change/fields.hpp"

// A field that is not named here is compared all the same. One that the planner chooses must be left out, or
// a plan that an earlier release made would not start.

namespace tw::change {
namespace {

using Words = std::vector<std::string>;

void report(std::vector<Edit>& edits, const char* kind, const std::string& name, const Words& words) {
  if (!words.empty()) edits.push_back({kind, name, fmt::format("{}", fmt::join(words, ", "))});
}

template <class T>
void add(std::vector<T>& all, std::vector<T> more) {
  std::ranges::move(more, std::back_inserter(all));
}

bool same_widths(const Atlas& before, FederateId was, const Atlas& after, FederateId is) {
  const FederateSpec& old = before.federate(was);
  const FederateSpec& now = after.federate(is);
  const auto vacancies = [](const FederateSpec& spec) {
    return spec.input_widths.empty()
               ? 0
               : std::reduce(spec.input_widths.begin(), spec.input_widths.end(), 0U) - spec.inputs.size();
  };
  static const auto fields = Fields<OutputSpec>{}.leave_out(&OutputSpec::first_channel, &OutputSpec::loop);
  return vacancies(old) == vacancies(now) &&
         std::ranges::equal(old.outputs, now.outputs,
                            [](const auto& a, const auto& b) { return fields.differing(a, b).empty(); });
}

/// What a federate's shard says of it.
Words compare_shards(const ShardSpec& before, const ShardSpec& after) {
  using S = ShardSpec;
  static const auto fields = Fields<S>{}
                                 .call(&S::pinned, "pin")
                                 .leave_out(&S::copies, &S::types, &S::federates, &S::subscribers,
                                            &S::retention, &S::hop, &S::max_skew)
                                 .leave_out(&S::id, &S::realtime, &S::outbound, &S::inbound, &S::loops,
                                            &S::edges, &S::commit_spacing, &S::lease, &S::facts);
  Words words = fields.differing(before, after);
  if (before.copies.size() != after.copies.size()) words.emplace_back("copies");
  return words;
}

void compare_settings(const Lineage& lineage, FederateId was, FederateId is, Purpose purpose,
                      std::vector<Edit>& edits) {
  using F = FederateSpec;
  static const auto fields =
      Fields<F>{}
          .call(&F::index, "index")
          .call(&F::params, "params")
          .call(&F::timers, "timers")
          .call(&F::ingress, "ingress")
          .call(&F::deadline, "deadline")
          .call(&F::command_period, "command period")
          .call(&F::complete, "complete")
          .call(&F::allowance, "allowance")
          .leave_out(&F::name, &F::id, &F::type, &F::maxwait, &F::inputs, &F::outputs, &F::input_widths,
                     &F::budget, &F::latest_start, &F::seat)
          .leave_out(&F::rank, &F::second_phase_rank, &F::time_limit, &F::indices_used, &F::row);
  const F& before = lineage.before.federate(was);
  const F& after = lineage.after.federate(is);
  Words words = fields.differing(before, after);
  if ((before.is_in_pool() || after.is_in_pool()) && before.seat != after.seat) words.emplace_back("pool");
  if (before.is_spare() != after.is_spare()) words.emplace_back("spare setting");
  if (before.keyed() != after.keyed() && before.name == after.name) words.emplace_back("key");
  if (has_edited_row(lineage, is)) words.emplace_back("row");
  if (!same_widths(lineage.before, was, lineage.after, is)) words.emplace_back("widths");
  add(words, compare_shards(lineage.before.shard(was), lineage.after.shard(is)));
  const bool stands = purpose == Purpose::start && before.maxwait.is_derived() && after.maxwait.is_derived();
  if (!stands && to_bytes(before.maxwait) != to_bytes(after.maxwait)) words.emplace_back("maxwait");
  report(edits, "settings changed", after.name, words);
}

void compare_inputs(const Lineage& lineage, FederateId is, std::vector<Edit>& edits) {
  using I = InputSpec;
  static const auto fields = Fields<I>{}
                                 .call(&I::delay, "delay")
                                 .call(&I::absent_after, "absent_after")
                                 .leave_out(&I::channel, &I::port, &I::slot, &I::rhythm, &I::may_answer);
  const FederateId was = lineage.predecessor(is);
  const FederateSpec& after = lineage.after.federate(is);
  std::vector<bool> kept(was == none ? 0 : lineage.before.sources(was).size());
  std::map<FederateId, std::uint32_t> last_from;
  for (std::uint32_t input = 0; input < after.inputs.size(); ++input) {
    const std::uint32_t old = lineage.old_inputs(is)[input];
    if (old == none) {
      edits.push_back({"connection added", lineage.after.connection_name(is, input)});
      continue;
    }
    kept[old] = true;
    Words words = fields.differing(lineage.before.federate(was).inputs[old], after.inputs[input]);
    if (std::exchange(last_from[lineage.after.sources(is)[input].sender], old) > old)
      words.emplace_back("source order");
    if (!words.empty()) report(edits, "connection changed", lineage.after.connection_name(is, input), words);
  }
  for (std::uint32_t input = 0; input < kept.size(); ++input) {
    if (!kept[input]) edits.push_back({"connection removed", lineage.before.connection_name(was, input)});
  }
  if (const std::uint32_t shifted = lineage.shifted_slots(is); shifted > 0)
    edits.push_back(
        {"slots shifted", after.name,
         fmt::format("{} of its slots change hands or go, and its state is not rearranged", shifted)});
}

void compare_federates(const Lineage& lineage, Purpose purpose, std::vector<Edit>& edits) {
  const Atlas& before = lineage.before;
  const Atlas& after = lineage.after;
  std::set<std::string_view> types;
  for (FederateId is = 0; is < after.size(); ++is) {
    const std::string& name = after.federate(is).name;
    const std::string& type = after.type(is).name;
    const FederateId was = lineage.predecessor(is);
    compare_inputs(lineage, is, edits);
    if (was == none) {
      edits.push_back({"federate added", name, fmt::format("{} on {}", type, after.home(is))});
      continue;
    }
    if (lineage.renamed(was))
      edits.push_back({"federate renamed", name, "from " + before.federate(was).name});
    if (before.type(was).name != type) {
      edits.push_back({"federate retyped", name, fmt::format("from {} to {}", before.type(was).name, type)});
    } else if (types.insert(type).second) {
      add(edits, compare(before.type(was), after.type(is)));
      add(edits, compare(type, before.facts(was), after.facts(is)));
      // At a start, its federates just keep their code.
      const auto state = contradiction(about_state(before.facts(was)), about_state(after.facts(is)));
      if (state && purpose == Purpose::change) edits.push_back({"type changed", type, *state});
    }
    compare_settings(lineage, was, is, purpose, edits);
    if (before.home(was) != after.home(is))
      edits.push_back(
          {"federate moved", name, fmt::format("from {} to {}", before.home(was), after.home(is))});
  }
  for (FederateId was = 0; was < before.size(); ++was) {
    if (lineage.successor(was) == none) edits.push_back({"federate removed", before.federate(was).name});
  }
}

void compare_subscribers(const Lineage& lineage, std::vector<Edit>& edits) {
  static const auto fields = Fields<SubscriberSpec>{}
                                 .call(&SubscriberSpec::allowance, "allowance")
                                 .leave_out(&SubscriberSpec::channel);
  const auto subscribers_of = [](const Plan& plan) {
    std::map<std::string, std::pair<const SubscriberSpec*, std::set<std::string>>> all;
    for (const ShardSpec& shard : plan.shards) {
      for (const SubscriberSpec& subscriber : shard.subscribers) {
        all[subscriber.name].first = &subscriber;
        all[subscriber.name].second.insert(shard.channel_name(subscriber.channel));
      }
    }
    return all;
  };
  const auto text = [](const std::set<std::string>& outputs) {
    return outputs.size() == 1 ? *outputs.begin()
                               : fmt::format("{} and {} more", *outputs.begin(), outputs.size() - 1);
  };
  auto gone = subscribers_of(lineage.before.plan());
  for (const auto& [name, now] : subscribers_of(lineage.after.plan())) {
    const auto old = gone.extract(name);
    if (!old) {
      edits.push_back({"subscriber added", name, text(now.second)});
      continue;
    }
    Words words = fields.differing(*old.mapped().first, *now.first);
    if (old.mapped().second != now.second)
      words.push_back(fmt::format("from {} to {}", text(old.mapped().second), text(now.second)));
    report(edits, "subscriber changed", name, words);
  }
  for (const auto& [name, old] : gone) edits.push_back({"subscriber removed", name, text(old.second)});
}

/// Federates that were added or removed are listed as that.
bool same_budgets(const Lineage& lineage) {
  static const auto fields = Fields<Budget>{}.leave_out(&Budget::federates, &Budget::location);
  return std::ranges::equal(lineage.before.plan().budgets, lineage.after.plan().budgets,
                            [&](const Budget& before, const Budget& after) {
                              std::set<FederateId> had;
                              std::set<FederateId> has;
                              for (const FederateId was : before.federates) {
                                if (lineage.successor(was) != none) had.insert(was);
                              }
                              for (const FederateId is : after.federates) has.insert(lineage.predecessor(is));
                              has.erase(none);
                              return had == has && fields.differing(before, after).empty();
                            });
}

void compare_wholes(const Lineage& lineage, Purpose purpose, std::vector<Edit>& edits) {
  static const auto fields =
      Fields<Plan>{}.leave_out(&Plan::name, &Plan::cluster, &Plan::shards, &Plan::placements, &Plan::budgets,
                               &Plan::plain_math, &Plan::auto_threaded);
  const Plan& before = lineage.before.plan();
  const Plan& after = lineage.after.plan();
  Words words = fields.differing(before, after);
  if (!same_budgets(lineage)) words.emplace_back("budgets");
  const Retention& had = before.shards.front().retention;
  Retention has = after.shards.front().retention;
  // Up to format 3 the default had no least window, and such a plan must still start with its file.
  if (purpose == Purpose::start && had.least_window == forever) has.least_window = forever;
  if (to_bytes(had) != to_bytes(has)) words.emplace_back("retention");
  std::vector<FederateId> order;
  for (FederateId is = 0; is < lineage.after.size(); ++is) {
    if (lineage.predecessor(is) != none) order.push_back(lineage.predecessor(is));
  }
  if (!std::ranges::is_sorted(order)) words.emplace_back("source order");
  // By default it is the file's, and a file may be copied.
  if (purpose == Purpose::change && before.name != after.name) words.emplace_back("name");
  report(edits, "settings changed", "the federation", words);
}

}  // namespace

std::vector<Edit> compare(const Cluster& before, const Cluster& after) {
  static const auto node_fields =
      Fields<NodeSpec>{}
          .call(&NodeSpec::threads, "threads")
          .call(&NodeSpec::rack, "rack")
          .call(&NodeSpec::leads, "leads")
          .leave_out(&NodeSpec::host, &NodeSpec::port, &NodeSpec::web_port, &NodeSpec::retired);
  static const auto fields = Fields<Cluster>{}
                                 .call(&Cluster::copies, "copies")
                                 .call(&Cluster::hop, "hop")
                                 .call(&Cluster::reserve, "reserve")
                                 .call(&Cluster::max_skew, "max_skew")
                                 .leave_out(&Cluster::nodes);
  std::vector<Edit> edits;
  std::map<std::string, const NodeSpec*> gone;
  for (const NodeSpec& node : before.nodes) gone[node.name] = &node;
  std::vector<const NodeSpec*> order;
  for (const NodeSpec& node : after.nodes) {
    if (const auto old = gone.extract(node.name)) {
      report(edits, "node changed", node.name, node_fields.differing(*old.mapped(), node));
      order.push_back(old.mapped());
    } else {
      edits.push_back({"node added", node.name});
    }
  }
  for (const auto& [name, node] : gone) edits.push_back({"node removed", name});
  Words words = fields.differing(before, after);
  if (!std::ranges::is_sorted(order)) words.emplace_back("order of nodes");
  report(edits, "settings changed", "the cluster", words);
  return edits;
}

std::vector<Edit> compare(const abi::TypeInfo& before, const abi::TypeInfo& after) {
  using T = abi::TypeInfo;
  static const auto fields =
      Fields<T>{}
          .call(&T::kind, "kind")
          .call(&T::params, "parameters")
          .call(&T::inputs, "inputs")
          .call(&T::outputs, "outputs")
          .call(&T::actions, "actions")
          .call(&T::timers, "timers")
          .call(&T::reactions, "reactions")
          .call(&T::has_fail_safe, "fail-safe")
          .call(&T::python, "language")
          .leave_out(&T::state_version, &T::default_params);  // Defaults show in each federate's params.
  std::vector<Edit> edits;
  if (before.state_version != after.state_version) {
    edits.push_back({"state migrated", after.name,
                     fmt::format("from version {} to {}", before.state_version, after.state_version)});
  }
  report(edits, "type changed", after.name, fields.differing(before, with_versions_of(before, after)));
  return edits;
}

std::vector<Edit> compare(const std::string& type, const Facts& before, const Facts& after) {
  const std::optional<std::string> found = contradiction_in_ports(before, after);
  return found ? std::vector<Edit>{{"type changed", type, *found}} : std::vector<Edit>{};
}

std::vector<Edit> compare(const Lineage& lineage, Purpose purpose) {
  std::vector<Edit> edits = compare(lineage.before.plan().cluster, lineage.after.plan().cluster);
  compare_federates(lineage, purpose, edits);
  compare_subscribers(lineage, edits);
  compare_wholes(lineage, purpose, edits);
  std::ranges::stable_sort(edits, {}, &Edit::kind);
  return edits;
}

}  // namespace tw::change
