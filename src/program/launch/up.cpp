#include "launch/up.hpp"

#include <fstream>

#include "base/json.hpp"
#include "base/printable.hpp"
#include "base/text.hpp"
#include "launch/supervisor.hpp"
#include "os/system_clock.hpp"
#include "report/report.hpp"
#include "trust/web_keys.hpp"

namespace tw::launch {
namespace {

void introduce(const LocalCluster& cluster, const Options& options) {
  const Plan& plan = cluster.plan();
  fmt::print(stderr, "{} {} in {}: federates {}, shards {}, nodes {}\n",
             cluster.is_new() ? "Created" : "Resuming", plan.name, options.data.string(),
             plan.placements.size(), plan.shards.size(), plan.cluster.nodes.size());
  if (cluster.ahead() == Duration{}) return;
  fmt::print(stderr, "Its logs are {} ahead of this machine's clock, and its time goes on from them.\n",
             to_text(cluster.ahead()));
}

/// The token is shown only on a terminal, since a log may have other readers.
void tell_of_page(const LocalCluster& cluster) {
  const NodeSpec node = cluster.plan().cluster.without_retired().nodes.front();
  const std::filesystem::path token = trust::token_file(trust::keys_beside(cluster.cluster_file()));
  const std::string address = fmt::format("http://{}:{}/", node.host, node.web_port);
  if (::isatty(STDERR_FILENO) != 0)
    return fmt::print(stderr, "Watch it at {}#token={}\n", address, trust::read_token(token));
  fmt::print(stderr, "Watch it at {} with the token in {}\n", address, token.string());
}

void tell_how_it_ended(const std::optional<client::StopResult>& stop) {
  if (!stop) return fmt::print(stderr, "Ended as an outage: every node exited without a stop.\n");
  if (stop->succeeded()) {
    fmt::print(stderr, "Stopped at tag {}.{}\n", to_text(stop->tag),
               stop->complete() ? "" : " Some work waits for a client.");
  } else if (stop->ending == protocol::Ending::suspended) {
    fmt::print(stderr,
               "Suspended short of tag {}. Nothing saved is lost, and the next run goes on from here.\n",
               to_text(stop->tag));
  } else {
    fmt::print(stderr,
               "Ended as an outage, since a shard did not agree to the stop. Nothing saved is lost, and in "
               "the next run timers catch up.\n");
  }
  for (const std::string& obstacle : stop->obstacles) fmt::print(stderr, "  {}\n", printable_lines(obstacle));
}

std::vector<report::LateFederate> late_federates(const LocalCluster& cluster) {
  std::vector<report::LateFederate> late;
  for (const node::Fault& fault : cluster.faults()) {
    for (const Placement place : fault.late)
      late.push_back(
          {cluster.plan().shards[place.shard].federates[place.federate].id, fault.from, fault.until});
  }
  return late;
}

report::RunRecord planned_run(const LocalCluster& cluster) {
  report::RunRecord run{.started = cluster.start(),
                        .stopped = cluster.stop().value_or(forever),
                        .late = late_federates(cluster),
                        .releases = cluster.releases()};
  for (NodeId node = 0; node < cluster.plan().cluster.nodes.size(); ++node) {
    for (const node::Fault& fault : cluster.faults()) {
      if (fault.takes_out(node) && fault.from < run.stopped)
        run.faults.push_back({node, fault.from, fault.until});
    }
  }
  return run;
}

/// Opened before the run, so that a wrong path does not waste it.
std::ofstream open_report(const std::filesystem::path& path) {
  if (path.empty()) return {};
  std::ofstream file{path};
  if (!file) throw Error("cannot write the report to {}: {}", path.string(), std::strerror(errno));
  return file;
}

/// None if `apply --stop` has ended the run. `options` are then those for the rest of it, and
/// `before_changes` has gained this part.
std::optional<int> run_once(Options& options, FileApplier& applier, nlohmann::ordered_json& before_changes) {
  const Duration launched = os::wall_time();
  const LocalCluster cluster{options};
  std::ofstream report_file = open_report(options.report);
  introduce(cluster, options);
  tell_of_page(cluster);

  report::Watcher watcher{options.data, options.verify, cluster.bookmarks()};
  watcher.keep_closing(planned_run(cluster),
                       [origin = cluster.origin()] { return os::wall_time() - origin; });
  Outcome outcome = supervise(cluster, options, applier, launched);
  if (outcome.ended_for_change) {
    fmt::print(stderr, "The nodes start again after a change. The report covers only what follows.\n");
    const Time now = os::wall_time() - cluster.origin();
    if (const std::optional<Time> stop = cluster.stop()) options.run_for = std::max(*stop - now, Duration{});
    before_changes.push_back(
        {{"started_ns", cluster.start().count()}, {"stopped_ns", outcome.change_stop.count()}});
    options.start_in = {};
    options.faults.clear();
    options.nodes.reset();  // Some may have been added or retired.
    options.follows_change = true;
    return std::nullopt;
  }
  outcome.record.late = late_federates(cluster);
  if (!outcome.got_ready && !outcome.failures.empty())
    throw Error("the cluster did not start: {}", outcome.failures.front());
  tell_how_it_ended(outcome.stop);
  if (!applier.poll() || applier.running())
    fmt::print(stderr,
               "The run ended before its file was known to be in force, so the next applies it again.\n");

  nlohmann::ordered_json report = watcher.finish(outcome.record);
  if (!before_changes.empty()) report["before_changes"] = before_changes;
  std::filesystem::remove_all(cluster.releases());
  std::filesystem::remove(cluster.bookmarks());
  fmt::print("{}", printable_lines(report::summary(report)));
  if (report_file.is_open() && !(report_file << json_indented(report) << '\n' << std::flush)) {
    throw Error("cannot write the report to {}", options.report.string());
  }

  if (!outcome.failures.empty()) throw Error("{}", outcome.failures.front());
  if (options.verify && report.at("verify").at("violations") != 0)
    throw Error("the check of this run failed");
  return outcome.stop && outcome.stop->succeeded() ? 0 : exit_suspended;
}

}  // namespace

int up(const Options& options) {
  nlohmann::ordered_json before_changes;
  FileApplier applier;
  for (Options rest = options;;) {
    if (const std::optional<int> code = run_once(rest, applier, before_changes)) return *code;
  }
}

}  // namespace tw::launch
