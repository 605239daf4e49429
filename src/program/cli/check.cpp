#include <fmt/core.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "base/json.hpp"
#include "cli/planning_options.hpp"
#include "config/load.hpp"
#include "plan/losses.hpp"

namespace tw::cli {
namespace {

/// The counts are known only if the files are accepted.
struct CheckResult {
  bool ok = false;
  std::vector<Problem> problems;
  std::size_t federates = 0;
  std::size_t connections = 0;
  std::size_t shards = 0;
  std::size_t nodes = 0;
  std::optional<plan::Losses> losses{};  // Only for a cluster file.
};

CheckResult judge(const PlanningOptions& options) {
  config::LoadedCluster given{config::local_cluster(options.nodes)};
  if (!options.cluster_file.empty()) given = config::load_cluster(options.cluster_file);
  if (!given.cluster) return {.problems = given.problems};
  config::LoadedFederation loaded = config::load_federation(options.file, *given.cluster);
  const std::optional<Plan> plan = config::plan_loaded(loaded, *given.cluster);
  if (!plan) return {.problems = loaded.problems};
  return {.ok = true,
          .problems = loaded.problems,
          .federates = loaded.federation->federates.size(),
          .connections = loaded.federation->connections.size(),
          .shards = plan->shards.size(),
          .nodes = given.cluster->nodes.size(),
          .losses = options.cluster_file.empty()
                        ? std::nullopt
                        : std::optional{plan::foresee_losses(*loaded.federation, *plan)}};
}

void print_json(const CheckResult& result) {
  using Json = nlohmann::ordered_json;
  Json out{{"ok", result.ok}, {"problems", Json::array()}};
  for (const Problem& problem : result.problems) {
    out["problems"].push_back({{"file", problem.file},
                               {"line", problem.line},
                               {"warning", problem.warning},
                               {"text", problem.text}});
  }
  if (result.ok) {
    out.update({{"federates", result.federates},
                {"connections", result.connections},
                {"shards", result.shards},
                {"nodes", result.nodes}});
  }
  if (result.losses) {
    out["survives_two_nodes"] = result.losses->survives_two_nodes;
    for (const plan::Loss& loss : result.losses->all) {
      Json threads = Json::array();
      for (const auto& [node, worker, load] : loss.threads)
        threads.push_back({{"node", node}, {"thread", worker}, {"load", load}});
      out["losses"].push_back({{"lost", loss.what},
                               {"stopped_shards", loss.stopped},
                               {"pinned_shards", loss.pinned},
                               {"threads", threads}});
    }
  }
  fmt::print("{}\n", json_indented(out));
}

void print_text(const std::string& file, const CheckResult& result) {
  fmt::print(stderr, "{}", config::describe(result.problems));
  if (!result.ok) return;
  const auto counted = [](std::size_t count, std::string_view noun) {
    return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
  };
  fmt::print("{} is fine: {} and {}, in {} on {}\n", file, counted(result.federates, "federate"),
             counted(result.connections, "connection"), counted(result.shards, "shard"),
             counted(result.nodes, "node"));
  if (result.losses) fmt::print("{}", plan::losses_text(*result.losses));
}

}  // namespace

void add_check(CLI::App& app) {
  const auto options = std::make_shared<PlanningOptions>();
  CLI::App* command =
      app.add_subcommand("check", "List every problem in a federation file, without running it");
  add_planning_options(*command, *options);
  command->footer(R"(Example: tagwarden check port.toml --cluster cluster.toml

Exit codes: 0 the files are fine, perhaps with warnings; 1 they have problems, which are listed.)");
  command->callback([options] {
    const CheckResult result = judge(*options);
    options->json ? print_json(result) : print_text(options->file, result);
    if (!result.ok) throw CLI::RuntimeError(1);
  });
}

}  // namespace tw::cli
