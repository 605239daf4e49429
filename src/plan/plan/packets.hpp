#pragma once

// What the network carries, in packets a second. It models one-core machines whose packets are large
// enough for a batch.

#include "model/plan.hpp"
#include "plan/traffic.hpp"

namespace tw::plan {

/// At either end of a link with that many parcels a second, both ways together.
double link_packets(double parcels);

/// For each node, in and out, while every shard is at its planned leader.
std::vector<double> estimate_packets(const Topology& topology, const Traffic& traffic, const Plan& plan);

}  // namespace tw::plan
