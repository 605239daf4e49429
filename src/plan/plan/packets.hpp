#pragma once

// What the network carries in a second.

#include "model/plan.hpp"
#include "plan/traffic.hpp"

namespace tw::plan {

/// At either end of a link with that many parcels a second, both ways together.
double link_packets(double parcels);

struct Carried {
  double packets = 0;  // Of at most 1,500 bytes.
  double bytes = 0;
};

/// For each node, in and out, while every shard is at its planned leader and every seat is held.
std::vector<Carried> estimate_packets(const Topology& topology, const Traffic& traffic, const Plan& plan);

}  // namespace tw::plan
