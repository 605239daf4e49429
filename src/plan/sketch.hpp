#pragma once

// For the planner's tests: federations made of a few stock types, with no file and no code.

#include <fmt/core.h>

#include "base/error.hpp"
#include "plan/planner.hpp"

namespace tw::plan {

class Sketch : public Federation {
 public:
  /// Each has a wide input 0, a 10 ms timer if it ticks, and an output 0.
  enum Stock : std::uint8_t {
    ticker,    // Writes on its ticks only.
    relay,     // Writes when its input is present.
    deferrer,  // The same, through an action.
    hub,       // A ticker with the reply input 1, after which it writes output 1.
  };

  Sketch() {
    files = {"test.toml"};
    const abi::TypeInfo base{.inputs = {{.name = "in", .wide = true}}, .outputs = {{.name = "out"}}};
    types.assign(4, base);
    types[ticker].timers = {{.name = "tick", .period = std::chrono::milliseconds{10}}};
    types[ticker].reactions = {{.triggers = {.timers = 1}, .outputs = 1}};
    types[relay].reactions = {{.triggers = {.inputs = 1}, .outputs = 1}};
    types[deferrer].actions = {{.name = "later"}};
    types[deferrer].reactions = {{.triggers = {.inputs = 1}, .actions = 1},
                                 {.triggers = {.actions = 1}, .outputs = 1}};
    types[hub] = types[ticker];
    types[hub].inputs.push_back({.name = "answers", .wide = true, .reply = true});
    types[hub].outputs.push_back({.name = "result"});
    types[hub].reactions.push_back({.triggers = {.inputs = 2}, .second_phase = true, .outputs = 2});
  }

  /// Declares a federate, or a bank if `count` is given, on the next line. Returns the first one's id.
  FederateId add(const std::string& bank, Stock type, std::uint32_t count = 0) {
    const auto first = static_cast<FederateId>(federates.size());
    const Location location = next_line();
    for (std::uint32_t index = 0; index < std::max(1U, count); ++index) {
      federates.push_back({.name = count == 0 ? bank : fmt::format("{}[{}]", bank, index),
                           .bank = banks_,
                           .index = index,
                           .type = type,
                           .timers = std::vector<TimerSpec>(types[type].timers.size(),
                                                            {.period = std::chrono::milliseconds{10}}),
                           .output_widths = std::vector<std::uint32_t>(types[type].outputs.size(), 1),
                           .location = location});
    }
    ++banks_;
    return first;
  }

  Connection& connect(FederateId from, FederateId to, Delay delay = {}) {
    return connections.emplace_back(
        Connection{.from = from, .to = to, .delay = delay, .location = next_line()});
  }

  /// Connects them, on different nodes.
  void connect_apart(FederateId from, FederateId to, Delay delay = {}) {
    apart.push_back({{from, to}, connect(from, to, delay).location});
  }

  void add_budget(const std::string& budget, Duration within, std::vector<FederateId> members) {
    budgets.push_back({budget, within, std::move(members), next_line()});
  }

  void set_maxwait(FederateId id, Duration wait) { federates[id].maxwait = {wait, wait, wait}; }

  /// Each problem as "error: TEXT" or "warning: TEXT".
  [[nodiscard]] std::vector<std::string> problems(std::uint32_t nodes) const {
    std::vector<std::string> texts;
    for (const Problem& problem : make_plan(*this, cluster_of(nodes)).problems)
      texts.push_back((problem.warning ? "warning: " : "error: ") + problem.text);
    return texts;
  }

  /// Throws on any problem, even a warning.
  [[nodiscard]] Plan plan(const Cluster& cluster) const {
    Outcome outcome = make_plan(*this, cluster);
    if (!outcome.problems.empty()) throw Error("{}", outcome.problems.front().text);
    return std::move(*outcome.plan);
  }
  [[nodiscard]] Plan plan(std::uint32_t nodes) const { return plan(cluster_of(nodes)); }

  static Cluster cluster_of(std::uint32_t nodes) {
    Cluster cluster;
    for (NodeId node = 0; node < nodes; ++node)
      cluster.nodes.push_back({.name = fmt::format("node{}", node)});
    return cluster;
  }

 private:
  Location next_line() { return {.line = ++lines_}; }

  std::uint32_t banks_ = 0;
  std::uint32_t lines_ = 0;
};

}  // namespace tw::plan
