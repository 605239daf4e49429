#pragma once

// What a plan survives.

#include "model/plan.hpp"

namespace tw::plan {

/// Some nodes are lost at once, and the others take over their shards.
struct Loss {
  struct Thread {
    std::string node;
    std::uint32_t worker = 0;
    double load = 0;  // As a share of what a thread is trusted with.
  };

  std::string what;               // "rack north", or "any one node" for the worst of those.
  std::size_t stopped = 0;        // Shards that lack a majority of their copies, or one that may lead.
  std::size_t pinned = 0;         // Other shards, which wait for the node that they are pinned to.
  std::vector<Thread> threads{};  // Those that then lead shards with deadlines, the busiest first.
};

struct Losses {
  std::vector<Loss> all;  // That of any one node, and of each rack.
  bool survives_two_nodes = false;
};

/// `plan` is what make_plan gave for this federation.
Losses foresee_losses(const Federation& federation, const Plan& plan);

std::string losses_text(const Losses& losses);

}  // namespace tw::plan
