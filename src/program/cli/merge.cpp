#include "gather/merge.hpp"
#include "base/printable.hpp"

#include "base/json.hpp"
#include "cli/run_options.hpp"
#include "node/fault.hpp"
#include "report/report.hpp"

namespace tw::cli {
namespace {

struct MergeCommandOptions {
  std::vector<std::filesystem::path> summaries;
  std::filesystem::path pack;
  std::filesystem::path report;
  std::vector<std::string> faults;
  gather::MergeOptions merging;
};

void add_fault(const std::string& spec, const Plan& plan, gather::MergeOptions& merging) {
  const node::Fault fault = node::parse_fault(spec, Time{}, plan);
  if (fault.kind > node::Fault::Kind::cut)
    throw Error("the fault \"{}\" is no pause, starve, kill, wipe or cut", spec);
  for (NodeId node = 0; node < plan.cluster.nodes.size(); ++node) {
    if (fault.hits(node)) merging.faults.push_back({node, fault.from, fault.until});
  }
}

void merge(MergeCommandOptions options) {
  std::vector<gather::Summary> summaries = gather::load_summaries(options.summaries);
  Plan plan = folder::read_plan(options.pack, summaries.front().identity.plan_fingerprint);
  const auto version = [](const gather::Summary& summary) { return summary.nodes.version; };
  plan.cluster = with_nodes(plan.cluster, std::ranges::max_element(summaries, {}, version)->nodes);
  for (const std::string& spec : options.faults) add_fault(spec, plan, options.merging);

  const nlohmann::ordered_json report = gather::merge(plan, std::move(summaries), options.merging);
  fmt::print("{}{}", printable_lines(report::summary(report)), gather::describe_machines(report));
  if (!options.report.empty() && !(std::ofstream{options.report} << json_indented(report) << '\n'
                                                                 << std::flush))
    throw Error("cannot write the report to {}", options.report.string());
  if (report.at("verify").at("violations") != 0) throw Error("the check of this run failed");
}

}  // namespace

void add_merge(CLI::App& app) {
  const auto options = std::make_shared<MergeCommandOptions>();
  CLI::App& command =
      *app.add_subcommand("merge", "Make a run's report from its nodes' summaries, and check it");
  command.add_option("summaries", options->summaries, "The files that sum-up wrote")
      ->required()
      ->type_name("FILE");
  command.add_option("--pack", options->pack, "The folder that pack wrote, or any node's folder")
      ->required()
      ->type_name("DIR");
  command.add_option("--report", options->report, "Write the run's figures as JSON")->type_name("FILE");
  add_duration_option(command, "--from", options->merging.from, "The first tag to cover [0s]");
  add_duration_option(command, "--until", options->merging.until, "The last tag to cover [the stop]");
  command
      .add_option("--fault", options->faults,
                  "A pause, starve, kill, wipe or cut that happened, for the bystanders' figures")
      ->type_name("SPEC")
      ->allow_extra_args(false);
  command.footer(R"(Example: tagwarden merge *.summary --pack pack --report report.json

Exit codes: 0 no violation; 1 a violation, or an error.)");
  command.callback([options] { merge(*options); });
}

}  // namespace tw::cli
