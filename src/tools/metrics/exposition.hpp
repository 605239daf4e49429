#pragma once

#include <string>

#include "metrics/recorder.hpp"

namespace tw::metrics {

struct NodeFacts {
  std::string federation;
  std::string name;
  NodeId id = 0;
  bool drained = false;
  Duration certificate_left{};
};

/// The node's metrics in Prometheus's text format. `shards` are those with a copy on it.
std::string exposition(const NodeFacts& node, const Legend& legend, const std::vector<ShardSpec>& shards,
                       const Figures& figures);

}  // namespace tw::metrics
