#include "web/outline.hpp"

#include <set>

#include "base/units.hpp"
#include "report/lags.hpp"

namespace tw::web {
namespace {

using Json = nlohmann::ordered_json;

struct Class {
  std::size_t federates = 0;
  std::string example;
  std::uint32_t rank = none;
  abi::Kind kind = abi::Kind::federate;
  bool has_inputs = false;
  Duration least_wait = forever;
  Duration most_wait{};
  std::set<std::uint32_t> budgets;

  void add(const FederateSpec& federate, const abi::TypeInfo& type) {
    if (federates++ == 0) example = federate.name;
    rank = std::min(rank, federate.rank);
    kind = type.kind;
    if (federate.budget != none) budgets.insert(federate.budget);
    if (federate.inputs.empty()) return;
    has_inputs = true;
    least_wait = std::min(least_wait, federate.maxwait.initial);
    most_wait = std::max(most_wait, federate.maxwait.initial);
  }
};

struct Edge {
  std::size_t connections = 0;
  bool delayed = true;
};

Json wait_json(Duration wait) { return wait == forever ? Json() : Json(in_ms(wait)); }

Json to_json(const std::string& name, const Class& group) {
  constexpr std::array kinds{"federate", "sink", "ingress"};
  const bool source = group.kind == abi::Kind::federate && !group.has_inputs;
  return {{"name", name},
          {"federates", group.federates},
          {"example", group.example},
          {"rank", group.rank},
          {"kind", source ? "source" : kinds.at(static_cast<std::size_t>(group.kind))},
          {"least_maxwait_ms", wait_json(group.least_wait)},
          {"most_maxwait_ms", wait_json(group.most_wait)},
          {"budgets", group.budgets}};
}

}  // namespace

Json outline(const Plan& plan, const audit::Graph& graph, const Legend& legend) {
  std::vector<Class> classes(legend.classes.size());
  std::vector<std::uint32_t> class_of(graph.size());
  for (FederateId id = 0; id < graph.size(); ++id) {
    class_of[id] = legend.class_of(graph.shard(id), graph.federate(id));
    classes.at(class_of[id]).add(graph.federate(id), graph.type(id));
  }
  std::map<std::pair<std::uint32_t, std::uint32_t>, Edge> edges;
  for (FederateId id = 0; id < graph.size(); ++id) {
    for (const audit::Source& source : graph.sources(id)) {
      Edge& edge = edges[{class_of[source.sender], class_of[id]}];
      ++edge.connections;
      edge.delayed = edge.delayed && !source.delay.is_zero();
    }
  }

  Json json{{"name", plan.name}, {"federates", graph.size()}, {"shards", plan.shards.size()}};
  for (const char* list : {"classes", "edges", "budgets", "nodes"}) json[list] = Json::array();
  for (std::size_t id = 0; id < classes.size(); ++id)
    json["classes"].push_back(to_json(legend.classes[id], classes[id]));
  for (const auto& [ends, edge] : edges) {
    json["edges"].push_back({{"from", ends.first},
                             {"to", ends.second},
                             {"connections", edge.connections},
                             {"delayed", edge.delayed}});
  }
  for (const Legend::NamedBudget& budget : legend.budgets)
    json["budgets"].push_back({{"name", budget.name}, {"within_ms", in_ms(budget.within)}});
  for (const NodeSpec& node : plan.cluster.nodes) json["nodes"].push_back(node.name);
  json["node_count"] = plan.cluster.without_retired().nodes.size();
  return json;
}

}  // namespace tw::web
