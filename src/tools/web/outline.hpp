#pragma once

#include <nlohmann/json.hpp>

#include "audit/graph.hpp"
#include "model/legend.hpp"

namespace tw::web {

/// What only an `apply` changes while a node runs: the classes, the connections between them, the budgets and
/// the nodes' names. Its size does not grow with the number of federates.
nlohmann::ordered_json outline(const Plan& plan, const audit::Graph& graph, const Legend& legend);

}  // namespace tw::web
