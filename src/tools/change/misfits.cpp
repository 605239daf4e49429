#include "change/misfits.hpp"

#include <boost/algorithm/string/trim.hpp>
#include <set>

#include "base/error.hpp"
#include "base/facts.hpp"
#include "change/compare.hpp"
#include "change/edited_rows.hpp"
#include "change/live_settings.hpp"
#include "change/successor.hpp"
#include "plan/planner.hpp"

namespace tw::change {
namespace {

std::vector<std::string> in_words(std::vector<Edit> edits) {
  // These mostly follow from the others.
  std::ranges::stable_partition(edits, [](const Edit& edit) {
    return !edit.kind.starts_with("connection") && edit.kind != "federate moved";
  });
  std::vector<std::string> lines;
  for (const Edit& edit : edits) {
    if (edit.kind == "settings changed") {
      lines.push_back(fmt::format("{} has a change in its {}", edit.name, edit.detail));
    } else {
      lines.push_back(
          fmt::format("{}: {}{}", edit.kind, edit.name, edit.detail.empty() ? "" : " (" + edit.detail + ")"));
    }
  }
  return lines;
}

/// None if any federate is new.
std::vector<WorkerAddress> homes_of(const Atlas& before, const Federation& federation) {
  std::vector<WorkerAddress> homes;
  for (const FederateDecl& federate : federation.federates) {
    const FederateId was = find_predecessor(before, federate.name, federate.index, federate.keyed());
    if (was == none) return {};
    homes.push_back(before.shard(was).copies.front());
  }
  return homes;
}

}  // namespace

Fit fit_of(Plan stored, Federation federation) {
  const Atlas before{stored};
  keep_slots(before, federation);
  const plan::Outcome outcome = plan::make_plan(federation, stored.cluster, homes_of(before, federation));
  if (!outcome.plan)
    throw Error("the federation file is refused:\n{}", boost::trim_copy(config::describe(outcome.problems)));
  const Atlas after{*outcome.plan};
  const Lineage lineage{before, after};
  Fit fit{.misfits = find_edited_rows(lineage), .warnings = outcome.problems};
  fit.fixed_misfits = fit.misfits;
  if (fit.misfits.empty()) {
    fit.misfits = in_words(compare(lineage, Purpose::start));
    take_live_settings(lineage, stored);
    if (!fit.misfits.empty()) fit.fixed_misfits = in_words(compare(lineage, Purpose::start));
  }
  fit.plan = std::move(stored);
  return fit;
}

std::vector<std::string> misfits(const Cluster& stored, Cluster cluster) {
  cluster.take_threads_from(stored);
  const std::vector<NodeSpec> filed = std::exchange(cluster.nodes, stored.nodes);
  for (const NodeSpec& node : filed) {
    if (const NodeId same = stored.find(node.name); same != none) cluster.nodes[same] = node;
  }
  return in_words(compare(stored, cluster));
}

std::vector<std::string> misfits(std::span<const ShardSpec> stored, const abi::Catalog& code) {
  std::vector<std::string> lines;
  std::set<std::string_view> compared;
  for (const ShardSpec& shard : stored) {
    for (std::uint32_t type = 0; type < shard.types.size(); ++type) {
      const abi::TypeInfo& before = shard.types[type];
      // A port without a driver has a type of its own making.
      if (before.name.starts_with("ingress ") || !compared.insert(before.name).second) continue;
      if (const abi::Type* now = code.find(before.name)) {
        std::ranges::move(in_words(compare(before, now->info())), std::back_inserter(lines));
        std::ranges::move(in_words(compare(before.name, shard.planned_facts(type), facts_of(*now))),
                          std::back_inserter(lines));
      } else {
        lines.push_back(fmt::format("the type {} is gone", before.name));
      }
    }
  }
  return lines;
}

}  // namespace tw::change
