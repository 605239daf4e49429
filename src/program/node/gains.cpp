#include "node/gains.hpp"

#include <fmt/core.h>

#include <boost/asio/executor_work_guard.hpp>
#include <map>
#include <set>

#include "audit/graph.hpp"
#include "base/ends.hpp"
#include "containment/dismissal.hpp"
#include "node/herald.hpp"

namespace tw::node {
namespace {

constexpr Duration patience = std::chrono::seconds{5};
constexpr Duration between_polls = std::chrono::milliseconds{50};

/// An ingress port with no driver has no code, so its readers speak for it.
void add_gains_of_readers(const Plan& plan, std::map<std::string, Facts>& grown) {
  const audit::Graph graph{plan};
  std::set<std::array<std::string_view, 3>> seen;
  for (FederateId id = 0; id < graph.size(); ++id) {
    const abi::TypeInfo& reader = graph.type(id);
    const auto gain = grown.find(reader.name);
    if (gain == grown.end()) continue;
    for (const audit::Source& source : graph.sources(id)) {
      const std::string& port = graph.type(source.sender).name;
      const std::string& input = reader.inputs[source.port].name;
      if (!port.starts_with("ingress ") || !seen.insert({port, reader.name, input}).second) continue;
      Facts read;
      for (const Fact& fact : about(gain->second, input))
        read.push_back(
            {fmt::format("{}{}.{}", further_reader, reader.name, input), fact.subject, fact.sense});
      grown[port] = with_other_subjects(grown[port], read);
    }
  }
}

}  // namespace

std::vector<TypeFacts> ask_for_facts(const net::Station& station) {
  boost::asio::io_context io;
  const auto busy = boost::asio::make_work_guard(io);  // A name is looked up on another thread.
  const client::Topology expected = topology_of(station);
  std::vector<TypeFacts> told;
  std::map<NodeId, client::Connection> calls;
  for (NodeId node = 0; node < expected.nodes.size(); ++node) {
    if (node == station.node) continue;
    const auto answered = [&, node](ByteView frame) {
      auto answer = from_bytes<protocol::Answer>(frame);
      if (auto* noted = std::get_if<protocol::NotedFacts>(&answer))
        std::ranges::move(noted->types, std::back_inserter(told));
      calls.erase(node);
    };
    const auto closed = [&, node](const std::string& /*cause*/) { calls.erase(node); };
    calls
        .try_emplace(node, io, expected.address_of(node), protocol::DirectoryPurpose{}, station.credentials,
                     &expected, client::Connection::Handlers{answered, closed})
        .first->second.send(protocol::Question{protocol::GetFacts{}});
  }
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (!calls.empty() && std::chrono::steady_clock::now() < deadline) {
    containment::leave_if_dismissed();  // To go on would keep code that nobody has compared.
    io.run_one_for(between_polls);
  }
  return told;
}

Plan with_gains(Plan plan, std::span<const TypeFacts> noted) {
  std::map<std::string, Facts> grown;  // By type.
  for (const ShardSpec& shard : plan.shards) {
    for (std::size_t type = 0; type < shard.facts.size(); ++type) {
      const Facts& facts = facts_of(noted, shard.types[type].name);
      if (!beyond(shard.facts[type], facts).empty() && !contradiction_in_ports(shard.facts[type], facts))
        grown.try_emplace(shard.types[type].name, facts);
    }
  }
  if (grown.empty()) return plan;
  add_gains_of_readers(plan, grown);
  for (ShardSpec& shard : plan.shards) {
    for (std::size_t type = 0; type < shard.facts.size(); ++type)
      shard.facts[type] = with_other_subjects(shard.facts[type], grown[shard.types[type].name]);
  }
  return plan;
}

}  // namespace tw::node
