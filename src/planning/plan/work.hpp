#pragma once

#include "model/plan.hpp"
#include "plan/traffic.hpp"

namespace tw::plan {

/// What a thread has left for the work below, after its wake-ups, heartbeats and packets.
inline constexpr double full_thread = 0.8;

/// What a federate costs where it has been put.
struct Work {
  double cores = 0;  // Of its leader's thread, which also carries as many bytes for its neighbours' copies.
  double log_bytes = 0;  // A second, in each copy.

  Work& operator+=(const Work& more) {
    cores += more.cores;
    log_bytes += more.log_bytes;
    return *this;
  }
};

/// How many copies the federate's shard has.
std::uint32_t count_copies(const FederateDecl& federate, const Cluster& cluster);

/// By FederateId. A message between federates whose `places` differ takes a link.
std::vector<Work> estimate_work(const Topology& topology, const Traffic& traffic, const Cluster& cluster,
                                std::span<const std::uint32_t> places);
std::vector<Work> estimate_work(const Topology& topology, const Traffic& traffic, const Plan& plan);

/// By NodeId: what each leads, and what all its copies write.
std::vector<Work> work_of_nodes(const Plan& plan, std::span<const Work> work);

}  // namespace tw::plan
