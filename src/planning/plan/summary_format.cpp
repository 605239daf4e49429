#include <fmt/format.h>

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

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary::Node, name, federates, load, peers, packets, threads, log_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary::Shard, id, realtime, python, pinned, worker, copies, federates,
                                   load, busy, links_in, links_out)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary::Rate, messages, bytes)

std::string takeover_text(const Summary::CriticalPath& budget) {
  if (budget.takeover == Duration{}) return "no takeover, since all its federates are pinned";
  if (budget.takeover == forever) return "no heir, which needs three copies, short reactions and no Python";
  return fmt::format("{}room for a takeover of {}", budget.has_room_for_takeover() ? "" : "no ",
                     to_text(budget.takeover));
}

std::string summary_text(const Summary& summary) {
  std::string text = fmt::format("{}: {} federates, {} connections, {} loops, {} shards, {} nodes\n",
                                 summary.name, summary.federates, summary.connections, summary.loops,
                                 summary.shards.size(), summary.nodes.size());
  text += fmt::format("\nEstimated traffic\n  delivered      {}\n  between shards {}\n  between nodes  {}\n",
                      rate_text(summary.delivered), rate_text(summary.between_shards),
                      rate_text(summary.between_nodes));

  text += "\nNodes\n  name          federates   events/s  peers  packets/s  threads  log MB/s  GB a day\n";
  for (const Summary::Node& node : summary.nodes)
    text += fmt::format("  {:<13} {:>9} {:>10.0f} {:>6} {:>10.0f} {:>8} {:>9.2f} {:>9.0f}\n", node.name,
                        node.federates, node.load, node.peers, node.packets, node.threads,
                        node.log_bytes / 1e6, node.log_bytes * in_seconds(std::chrono::days{1}) / 1e9);

  text +=
      "\nShards\n    id  kind             thread  federates   events/s  busy  links in/out  copies, leader "
      "first\n";
  for (const Summary::Shard& shard : summary.shards) {
    const std::string kind = fmt::format("{}{}",
                                         shard.python     ? "python"
                                         : shard.realtime ? "realtime"
                                                          : "bulk",
                                         shard.pinned ? ", pinned" : "");
    text += fmt::format("  {:>4}  {:<16} {:>6} {:>10} {:>10.0f} {:>4.0f}% {:>9}/{:<3}  {}\n", shard.id, kind,
                        shard.worker, shard.federates, shard.load, 100 * shard.busy, shard.links_in,
                        shard.links_out, fmt::join(shard.copies, " "));
  }

  if (!summary.maxwaits.empty()) text += "\nDerived maxwaits\n";
  for (const Summary::Wait& wait : summary.maxwaits) {
    const std::string range = wait.least == wait.most ? ""
                                                      : fmt::format(", in the range {} to {}",
                                                                    to_text(wait.least), to_text(wait.most));
    text += fmt::format("  {} ({}): {}{}\n    {}, less {}\n    {}\n", wait.bank, wait.federates,
                        to_text(wait.maxwait), range, wait.limit, wait.takes, wait.path);
  }

  if (!summary.budgets.empty()) text += "\nBudgets and their critical paths\n";
  for (const Summary::CriticalPath& budget : summary.budgets) {
    text += fmt::format("  {} ({}): ", budget.name, to_text(budget.within));
    text += budget.path.empty() ? "another budget is tighter on all its federates\n"
                                : fmt::format("{} of slack; {}\n    {}\n    {}\n", to_text(budget.slack),
                                              takeover_text(budget), budget.takes, budget.path);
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
                                {"least_ms", in_ms(wait.least)},
                                {"most_ms", in_ms(wait.most)},
                                {"limit", wait.limit},
                                {"path", wait.path},
                                {"takes", wait.takes}});
  }
  for (const Summary::CriticalPath& budget : summary.budgets) {
    const bool has_heirs = budget.takeover != Duration{} && budget.takeover != forever;
    json["budgets"].push_back({{"name", budget.name},
                               {"within_ms", in_ms(budget.within)},
                               {"slack_ms", in_ms(budget.slack)},
                               {"takeover_ms", has_heirs ? nlohmann::json(in_ms(budget.takeover)) : nullptr},
                               {"path", budget.path},
                               {"takes", budget.takes}});
  }
  return json_indented(json) + '\n';
}

}  // namespace tw::plan
