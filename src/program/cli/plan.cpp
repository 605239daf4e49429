#include <fmt/core.h>

#include <memory>

#include "cli/planning_options.hpp"
#include "config/load.hpp"
#include "plan/summary.hpp"

namespace tw::cli {

void add_plan(CLI::App& app) {
  const auto options = std::make_shared<PlanningOptions>();
  CLI::App* command = app.add_subcommand("plan", "Show the shards, their placement and each derived maxwait");
  add_planning_options(*command, *options);
  command->footer(R"(Example: tagwarden plan port.toml --nodes 4

Exit codes: 0 it was planned; 1 the files have problems.)");
  command->callback([options] {
    const config::Prepared prepared = config::prepare(options->file, cluster_of(*options));
    const plan::Summary summary = plan::summarize(prepared.federation, prepared.plan);
    fmt::print("{}", options->json ? plan::summary_json(summary) : plan::summary_text(summary));
  });
}

}  // namespace tw::cli
