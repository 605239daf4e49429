#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

#include "base/json.hpp"
#include "base/text.hpp"
#include "base/units.hpp"
#include "plan/summary.hpp"

namespace tw::plan {
namespace {

std::string rate_text(const Summary::Rate& rate) {
  return fmt::format("{:>10.0f} messages/s {:>9.2f} MB/s", rate.messages, rate.bytes / 1e6);
}

/// "2 for 2810 federates, 3 for 190"
std::string commits_text(std::span<const std::size_t> federates_by_commits) {
  std::vector<std::string> parts;
  for (std::size_t commits = 1; commits <= federates_by_commits.size(); ++commits) {
    const std::size_t count = federates_by_commits[commits - 1];
    const char* noun = !parts.empty() ? "" : count == 1 ? " federate" : " federates";
    if (count > 0) parts.push_back(fmt::format("{} for {}{}", commits, count, noun));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string heirs_text(std::span<const Summary::Shard> shards) {
  std::map<std::string, std::vector<ShardId>> by_remark;
  for (const Summary::Shard& shard : shards) {
    if (shard.heir_wait_ms > 0)
      by_remark[fmt::format("taken over once the leader is {:g}ms late", shard.heir_wait_ms)].push_back(
          shard.id);
    if (!shard.heir_trouble.empty()) by_remark[shard.heir_trouble].push_back(shard.id);
  }
  std::string text = by_remark.empty() ? "" : "\nHeirs\n";
  for (const auto& [remark, ids] : by_remark)
    text += fmt::format("  shard {}: {}\n", fmt::join(ids, ", "), remark);
  return text;
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary::Node, name, federates, load, peers, packets, bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary::Shard, id, realtime, python, pinned, worker, copies, federates,
                                   load, links_in, links_out, heir_wait_ms, heir_trouble)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary::Rate, messages, bytes)

std::string summary_text(const Summary& summary) {
  std::string text = fmt::format("{}: {} federates, {} connections, {} loops, {} shards, {} nodes\n",
                                 summary.name, summary.federates, summary.connections, summary.loops,
                                 summary.shards.size(), summary.nodes.size());
  text += fmt::format("\nEstimated traffic\n  delivered      {}\n  between shards {}\n  between nodes  {}\n",
                      rate_text(summary.delivered), rate_text(summary.between_shards),
                      rate_text(summary.between_nodes));

  text += "\nNodes\n  name          federates   events/s  peers  packets/s     MB/s\n";
  for (const Summary::Node& node : summary.nodes)
    text += fmt::format("  {:<13} {:>9} {:>10.0f} {:>6} {:>10.0f} {:>8.1f}\n", node.name, node.federates,
                        node.load, node.peers, node.packets, node.bytes / 1e6);

  text +=
      "\nShards\n    id  kind             thread  federates   events/s  links in/out  copies, leader first\n";
  for (const Summary::Shard& shard : summary.shards) {
    const std::string kind = fmt::format("{}{}",
                                         shard.python     ? "python"
                                         : shard.realtime ? "realtime"
                                                          : "bulk",
                                         shard.pinned ? ", pinned" : "");
    text += fmt::format("  {:>4}  {:<16} {:>6} {:>10} {:>10.0f} {:>9}/{:<3}  {}\n", shard.id, kind,
                        shard.worker, shard.federates, shard.load, shard.links_in, shard.links_out,
                        fmt::join(shard.copies, " "));
  }

  text += heirs_text(summary.shards);

  if (!summary.maxwaits.empty()) text += "\nDerived maxwaits\n";
  for (const Summary::Wait& wait : summary.maxwaits) {
    text += fmt::format("  {} ({}): {}\n    {}, less {}\n    {}\n", wait.bank, wait.federates,
                        to_text(wait.maxwait), wait.limit, wait.takes, wait.path);
  }

  if (!summary.budgets.empty()) text += "\nBudgets and their critical paths\n";
  for (const Summary::CriticalPath& budget : summary.budgets) {
    text += fmt::format("  {} ({}): ", budget.name, to_text(budget.within));
    text += budget.path.empty() ? "another budget is tighter on all its federates\n"
                                : fmt::format("{} of slack\n    {}\n    {}\n", to_text(budget.slack),
                                              budget.takes, budget.path);
    text += fmt::format("    commits on the way: {}\n", commits_text(budget.federates_by_commits));
    text += fmt::format("    bears hops of {:.1f}ms, and so syncs of {:.1f}ms\n", in_ms(budget.longest_hop),
                        in_ms(budget.longest_sync));
  }
  return text;
}

std::string summary_json(const Summary& summary) {
  nlohmann::json json{{"name", summary.name},
                      {"federates", summary.federates},
                      {"connections", summary.connections},
                      {"loops", summary.loops},
                      {"delivered", summary.delivered},
                      {"between_shards", summary.between_shards},
                      {"between_nodes", summary.between_nodes},
                      {"nodes", summary.nodes},
                      {"shards", summary.shards},
                      {"maxwaits", nlohmann::json::array()},
                      {"budgets", nlohmann::json::array()}};
  for (const Summary::Wait& wait : summary.maxwaits) {
    json["maxwaits"].push_back({{"bank", wait.bank},
                                {"federates", wait.federates},
                                {"maxwait_ms", in_ms(wait.maxwait)},
                                {"limit", wait.limit},
                                {"path", wait.path},
                                {"takes", wait.takes}});
  }
  for (const Summary::CriticalPath& budget : summary.budgets) {
    json["budgets"].push_back({{"name", budget.name},
                               {"within_ms", in_ms(budget.within)},
                               {"federates_by_commits", budget.federates_by_commits},
                               {"longest_hop_ms", in_ms(budget.longest_hop)},
                               {"longest_sync_ms", in_ms(budget.longest_sync)},
                               {"slack_ms", in_ms(budget.slack)},
                               {"path", budget.path},
                               {"takes", budget.takes}});
  }
  return json_indented(json) + '\n';
}

}  // namespace tw::plan
