#pragma once

#include "base/facts.hpp"
#include "base/text.hpp"
#include "random_federation/dice.hpp"
#include "sim/cluster.hpp"
#include "simulation/devices.hpp"
#include "simulation/outcome.hpp"
#include "simulation/release_diary.hpp"

namespace tw::simulation {

/// One seed's cluster, and what the faults, clients and checkers around it share.
struct World {
  World(std::uint64_t seed, bool narrated)
      : verbose(narrated),
        dice(~seed * 0xC2B2AE3D27D4EB4F),
        scenario(make_scenario(seed)),
        cluster(scenario.plan, attach(scenario, devices), seed) {
    devices.timeline = &cluster.timeline;
    devices.read_clocks = [this] {
      std::vector<Time> clocks(nodes());
      for (NodeId node = 0; node < clocks.size(); ++node) clocks[node] = local_time(node);
      return clocks;
    };
  }

  [[nodiscard]] const std::vector<ShardSpec>& shards() const { return cluster.plan().shards; }
  [[nodiscard]] NodeId nodes() const { return static_cast<NodeId>(cluster.nodes().cluster().nodes.size()); }
  [[nodiscard]] Time now() const { return cluster.now(); }
  Time local_time(NodeId node) { return now() + cluster.host(node).time_offset(); }
  sim::Module module(CodeId id) { return {id, attach(scenario, devices, id)}; }
  void count(const std::string& what, std::uint64_t more = 1) { outcome.counts[what] += more; }

  template <class... Arguments>
  void say(fmt::format_string<Arguments...> text, Arguments&&... arguments) const {
    if (!verbose) return;
    fmt::print("{:12.3f} ms  {}\n", std::chrono::duration<double, std::milli>{now()}.count(),
               fmt::format(text, std::forward<Arguments>(arguments)...));
    std::fflush(stdout);
  }

  bool verbose;
  random_federation::Dice dice;
  Scenario scenario;
  Devices devices;
  sim::Cluster cluster;
  Outcome outcome;
  ReleaseDiary diary;
  std::map<CodeId, CodeId> fixes;  // For the modules with bugs.
  std::vector<TypeFacts> claims;   // As far as a client could know.
  bool tampers = false;            // With what `apply` sends.
  std::set<ShardId> swamped;       // By a ring that is slower than the clock. They may never have room.
  bool troubled = true;            // Until the faults end, clients misbehave too.
};

}  // namespace tw::simulation
