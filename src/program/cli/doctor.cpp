#include <memory>
#include <nlohmann/json.hpp>

#include "cli/planning_options.hpp"
#include "cli/run_options.hpp"
#include "config/load.hpp"
#include "doctor/diagnosis.hpp"

namespace tw::cli {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::ordered_json;

struct DoctorOptions : PlanningOptions {
  std::filesystem::path data = "tagwarden-data";
  Duration length = 5s;
};

const char* name_of(doctor::Grade grade) {
  return std::array{"ok", "warning", "failed"}.at(static_cast<std::size_t>(grade));
}

Json json_of(const doctor::Spread& spread) {
  return {{"p50_ns", spread.p50.count()},
          {"p99_ns", spread.p99.count()},
          {"p999_ns", spread.p999.count()},
          {"worst_ns", spread.worst.count()}};
}

void print_json(bool fit, const doctor::Readings& readings, const std::vector<doctor::Finding>& findings) {
  Json out{{"ok", fit}, {"wake", json_of(readings.wake)}, {"sync", json_of(readings.sync)}};
  for (const doctor::Finding& finding : findings) {
    out["findings"].push_back({{"subject", finding.subject},
                               {"grade", name_of(finding.grade)},
                               {"measured", finding.measured},
                               {"advice", finding.advice}});
  }
  fmt::print("{}\n", out.dump());
}

void print_text(const std::vector<doctor::Finding>& findings) {
  for (const doctor::Finding& finding : findings) {
    fmt::print("{:8} {:9} {}\n", name_of(finding.grade), finding.subject, finding.measured);
    if (!finding.advice.empty()) fmt::print("{:18} {}\n", "", finding.advice);
  }
}

/// Returns whether nothing failed.
bool examine(const DoctorOptions& options) {
  if (options.length < 100ms || options.length > 1h) throw Error("--for must be from 100ms to 1h");
  const Cluster cluster = options.cluster_file.empty() ? config::local_cluster(options.nodes)
                                                       : config::read_cluster(options.cluster_file);
  std::optional<config::Prepared> prepared;
  if (!options.file.empty()) prepared = config::prepare(options.file, cluster);

  fmt::print(stderr, "Measuring for {}...\n", to_text(options.length));
  const doctor::Readings readings = doctor::measure(options.data, options.length);
  std::vector<doctor::Finding> findings = doctor::judge_host(readings, cluster);
  if (prepared) {
    std::ranges::move(doctor::judge_federation(readings, cluster, prepared->federation, prepared->plan),
                      std::back_inserter(findings));
  }
  const bool fit = std::ranges::count(findings, doctor::Grade::failed, &doctor::Finding::grade) == 0;
  options.json ? print_json(fit, readings, findings) : print_text(findings);
  return fit;
}

}  // namespace

void add_doctor(CLI::App& app) {
  const auto options = std::make_shared<DoctorOptions>();
  CLI::App& command = *app.add_subcommand(
      "doctor", "Measure whether this host's clock, timers and disk can keep the budgets");
  add_planning_options(command, *options);
  command.get_option("file")->required(false);
  command.add_option("--data", options->data, "Where the logs will be [tagwarden-data]")->type_name("DIR");
  add_duration_option(command, "--for", options->length, "How long to measure [5s]");
  command.footer(
      "With no file it judges the host against the defaults. It loads the disk, so do not run it beside a "
      "node.\n"
      "Example: tagwarden doctor port.toml --cluster cluster.toml --for 1min\n"
      "Exit codes: 0 the host is fit, perhaps with warnings; 1 an error; 2 it is not fit.");
  command.callback([options] {
    if (!examine(*options)) throw CLI::RuntimeError(2);
  });
}

}  // namespace tw::cli
