#include "plan/completeness.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <optional>

#include "base/text.hpp"
#include "model/complete_readers.hpp"
#include "model/pools.hpp"
#include "plan/lanes.hpp"

namespace tw::plan {
namespace {

/// Why the federate itself may leave something out, if it may.
std::optional<std::string> gap_in(const Topology& topology, FederateId id) {
  const auto& federate = topology.federate(id);
  if (std::ranges::any_of(federate.timers, &TimerSpec::skips)) return "skips ticks after an outage";
  if (federate.ingress.stale_after != forever) return "drops stale messages";
  if (topology.incoming(id).empty()) return std::nullopt;
  if (federate.auto_maxwait) return "can time out (its maxwait is auto)";
  if (federate.maxwait.initial != forever)
    return fmt::format("can time out (its maxwait is {})", to_text(federate.maxwait.initial));
  if (federate.maxwait.least != forever)
    return fmt::format("can time out (it may lower its maxwait to {})", to_text(federate.maxwait.least));
  for (const ConnectionId incoming : topology.incoming(id)) {
    const Connection& wire = topology.connection(incoming);
    if (wire.absent_after == forever) continue;
    return fmt::format("can time out (its input '{}' has absent_after {})",
                       topology.type(id).inputs[wire.input].name, to_text(wire.absent_after));
  }
  return std::nullopt;
}

}  // namespace

void check_completeness(const Topology& topology, Findings& findings) {
  if (std::ranges::none_of(topology.federation.federates,
                           [](const auto& federate) { return federate.complete; }))
    return;

  // Breadth first from every federate with a gap, so that the path named is a shortest one.
  std::vector<FederateId> tainted_by(topology.size(), none);
  std::vector<FederateId> queue;
  for (FederateId id = 0; id < topology.size(); ++id) {
    if (!gap_in(topology, id)) continue;
    tainted_by[id] = id;
    queue.push_back(id);
  }
  for (std::size_t head = 0; head < queue.size(); ++head) {
    const FederateId id = queue[head];
    for (const ConnectionId wire : topology.outgoing(id)) {
      const FederateId to = topology.connection(wire).to;
      if (tainted_by[to] != none) continue;
      tainted_by[to] = id;
      queue.push_back(to);
    }
    const auto& federate = topology.federate(id);
    if (!federate.complete) continue;
    findings.error("complete", federate.location, [&] {
      std::vector<std::string> steps{federate.name};
      FederateId cause = id;
      while (tainted_by[cause] != cause) {
        cause = tainted_by[cause];
        steps.push_back(topology.federate(cause).name);
      }
      if (cause == id) return fmt::format("{} is complete, but it {}", federate.name, *gap_in(topology, id));
      std::ranges::reverse(steps);
      return fmt::format("{} is complete, but its ancestor {} {}: {}", federate.name, steps.front(),
                         *gap_in(topology, cause), path_text(steps));
    });
  }
}

void check_allowances(const Topology& topology, Findings& findings) {
  std::vector<FederateId> complete_ancestor(topology.size(), none);
  std::vector<FederateId> queue;
  for (FederateId id = 0; id < topology.size(); ++id) {
    if (topology.federate(id).complete) queue.push_back(complete_ancestor[id] = id);
  }
  for (std::size_t head = 0; head < queue.size(); ++head) {
    for (const ConnectionId wire : topology.outgoing(queue[head])) {
      const FederateId to = topology.connection(wire).to;
      if (complete_ancestor[to] != none) continue;
      complete_ancestor[to] = complete_ancestor[queue[head]];
      queue.push_back(to);
    }
  }
  const auto check = [&](const auto& reader, FederateId id) {
    if (!reader.allowance.gaps || complete_ancestor[id] == none) return;
    findings.error("when_full", reader.location, [&] {
      return fmt::format(
          R"({} cannot have when_full = "gap": it would lose results of {}, which is complete)", reader.name,
          topology.federate(complete_ancestor[id]).name);
    });
  };
  for (FederateId id = 0; id < topology.size(); ++id) check(topology.federate(id), id);
  const std::vector<ShardLane> lanes = assign_lanes(topology);
  for (const Subscriber& subscriber : topology.federation.subscribers) {
    check(subscriber, subscriber.from);
    const bool has_choice = complete_ancestor[subscriber.from] == none;
    if (subscriber.states_when_full || !has_choice || lanes[subscriber.from] != ShardLane::realtime) continue;
    findings.warning("unstated when_full", subscriber.location, [&] {
      return fmt::format(
          R"(if {} stays away, the shard of {} fills and its deadlines are missed. Say )"
          R"(when_full = "gap" to drop its oldest messages instead, or "stop" to keep them all)",
          subscriber.name, topology.federate(subscriber.from).name);
    });
  }
}

void mark_awaited_presence(Plan& plan) {
  const std::vector<const FederateSpec*> complete_readers = find_complete_readers(plan);
  for (ShardSpec& shard : plan.shards) {
    const Pools pools{shard};
    const auto is_awaited = [&](std::uint32_t member) {
      return complete_readers[shard.federates[member].id] != nullptr;
    };
    for (std::uint32_t position = 0; position < shard.federates.size(); ++position) {
      FederateSpec& port = shard.federates[position];
      if (shard.types[port.type].kind != abi::Kind::ingress) continue;
      const SeatMembers* seat = pools.seat_of(position);
      port.ingress.presence_waits = seat != nullptr
                                        ? std::ranges::any_of(seat->all(), is_awaited)
                                        : port.outputs.size() > presence_output && is_awaited(position);
    }
  }
}

}  // namespace tw::plan
