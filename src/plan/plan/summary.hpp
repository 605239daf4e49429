#pragma once

// A plan as people read it.

#include <string>
#include <vector>

#include "model/plan.hpp"

namespace tw::plan {

/// Rates are estimates, a second; see Traffic.
struct Summary {
  struct Node {
    std::string name;
    std::size_t federates = 0;  // In the shards that it leads.
    double load = 0;
    std::size_t peers =
        0;               // Nodes that it exchanges messages or copies with, while no shard has failed over.
    double packets = 0;  // In and out.
    double bytes = 0;
  };

  struct Shard {
    ShardId id = 0;
    bool realtime = false;
    bool python = false;
    bool pinned = false;
    std::uint32_t worker = 0;
    std::vector<std::string> copies;  // The leader first.
    std::size_t federates = 0;
    double load = 0;
    std::size_t links_in = 0;
    std::size_t links_out = 0;
    double heir_wait_ms = 0;
    std::string heir_trouble;  // Why it has no heir though it needs one, or one that may not be enough.
  };

  struct Rate {
    double messages = 0;
    double bytes = 0;
  };

  /// The members of one bank that got the same maxwait from the same budget, explained by the first of them.
  struct Wait {
    std::string bank;
    std::size_t federates = 0;
    Duration maxwait{};
    std::string limit;  // "budget 'avoid' of 40ms", or a successor's explicit wait.
    std::string path;
    std::string takes;
  };

  struct CriticalPath {
    std::string name;
    Duration within{};
    /// How many of its federates have at most 1, 2, ... commits on each path to them, their own included.
    std::vector<std::size_t> federates_by_commits;
    Duration longest_hop{};  // That it bears.
    Duration longest_sync{};
    Duration slack{};
    std::string path;  // Empty if all its federates have a tighter budget.
    std::string takes;
  };

  std::string name;
  std::size_t federates = 0;
  std::size_t connections = 0;
  std::size_t loops = 0;
  Rate delivered;
  Rate between_shards;  // A message counts once for each link that it takes.
  Rate between_nodes;
  std::vector<Node> nodes;
  std::vector<Shard> shards;
  std::vector<Wait> maxwaits;
  std::vector<CriticalPath> budgets;
};

/// `plan` is what make_plan gave for this federation.
Summary summarize(const Federation& federation, const Plan& plan);

std::string summary_text(const Summary& summary);
std::string summary_json(const Summary& summary);

}  // namespace tw::plan
