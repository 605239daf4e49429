#include "report/build.hpp"

#include <fmt/core.h>

#include "audit/describe.hpp"
#include "audit/listing.hpp"
#include "base/text.hpp"
#include "base/units.hpp"

namespace tw::report {
namespace {

using Json = nlohmann::ordered_json;

struct Totals {
  std::uint64_t messages = 0;
  std::uint64_t log_bytes = 0;
  Lateness lateness;
  Holds holds;
};

/// Of the slices that start in [from, until).
Totals totals(const std::vector<Tally>& tallies, Time from, Time until) {
  Totals sum;
  for (const Tally& tally : tallies) {
    for (const auto& [start, slice] : tally.slices) {
      if (start < from || start >= until) continue;
      sum.messages += slice.messages;
      sum.log_bytes += slice.log_bytes;
      for (const auto& [feed, lateness] : slice.late_feeds) sum.lateness.add(lateness);
      sum.holds.add(slice.holds);
    }
  }
  return sum;
}

double per_second(std::uint64_t Totals::*count, const std::vector<Tally>& tallies, Span measured) {
  const Time from = slice_of(measured.first + slice_width - Duration{1});
  const Time until = slice_of(measured.last);
  if (until <= from) return 0;
  return static_cast<double>(totals(tallies, from, until).*count) / in_seconds(until - from);
}

Json to_json(const Plan& plan, const std::vector<Incident>& incidents) {
  Json json = Json::array();
  for (const Incident& incident : incidents) json.push_back(report::to_json(plan, incident));
  return json;
}

void require_whole_run(audit::Findings& findings, const RunRecord& run) {
  for (ShardId shard = 0; shard < findings.shards.size(); ++shard) {
    const audit::Coverage& coverage = findings.shards[shard];
    if (coverage.last != 0 && coverage.checked_after < run.started) continue;
    std::string why = fmt::format("its history up to {} was trimmed before it could be checked",
                                  to_text(coverage.checked_after));
    if (findings.with_gaps.contains(shard)) why = audit::describe_gap(coverage);
    if (coverage.last == 0) why = "none of its history could be read";
    findings.violations.add({audit::Promise::delivery, shard, coverage.last, std::move(why)});
  }
}

}  // namespace

Json build(const Plan& plan, const audit::Graph& graph, const std::vector<Tally>& tallies,
           const RunRecord& run, std::optional<audit::Findings> findings) {
  Past nothing{plan, graph};
  return build(plan, graph, tallies, run, std::move(findings), nothing);
}

Json build(const Plan& plan, const audit::Graph& graph, const std::vector<Tally>& tallies,
           const RunRecord& run, std::optional<audit::Findings> findings, Past& past) {
  const Duration length = std::max(run.stopped - run.started, Duration{});
  const Span measured{length >= 2 * warm_up ? slice_of(run.started + warm_up) : run.started, run.stopped};
  const Time first_slice = slice_of(measured.first);
  Totals counted = totals(tallies, first_slice, forever);
  counted.lateness.add(past.lateness);
  for (const Tally& tally : tallies) {
    for (const auto& [federate, overrun] : tally.long_holds.unended) counted.holds.add(overrun);
  }
  past.budgets.count(tallies, run, measured);
  std::vector<Incident> incidents = past.incidents;
  std::ranges::move(find_incidents(plan, tallies, first_slice, run.absences), std::back_inserter(incidents));
  put_largest_first(incidents);
  const Totals left_out = totals(tallies, slice_of(run.started), first_slice);
  std::size_t federates = 0;
  for (FederateId id = 0; id < graph.size(); ++id)
    federates += graph.type(id).kind == abi::Kind::ingress ? 0 : 1;
  std::size_t copies = 0;
  for (const ShardSpec& shard : plan.shards) copies = std::max(copies, shard.copies.size());
  const Json moves = list_moves(plan, tallies);
  const Json takeovers = list_takeovers(plan, tallies, run.started);

  Json json{
      {"federates", federates},
      {"nodes", plan.cluster.without_retired().nodes.size()},
      {"copies", copies},
      {"seconds", in_seconds(length)},
      {"started_ns", run.started.count()},
      {"stopped_ns", run.stopped.count()},
      {"ended_as_outage", run.ended_as_outage},
      {"messages_per_second", per_second(&Totals::messages, tallies, measured)},
      {"log_bytes_per_second", per_second(&Totals::log_bytes, tallies, measured)},
      {"cores", run.cores},
      {"peak_rss_mib", static_cast<double>(run.peak_rss_bytes) / (1U << 20U)},
      {"ready_seconds", in_seconds(run.ready_after)},
      {"timeouts", counted.lateness.timeouts},
      {"tardy", counted.lateness.tardy},
      {"hold_overruns", counted.holds.overrun_count()},
      {"holds", report::to_json(counted.holds)},
      {"warm_up",
       {{"seconds", in_seconds(measured.first - run.started)},
        {"timeouts", left_out.lateness.timeouts},
        {"tardy", left_out.lateness.tardy},
        {"hold_overruns", left_out.holds.overrun_count()}}},
      {"data_bytes", run.data_bytes},
      {"progress_bytes", run.progress_bytes},
      {"copy_bytes", run.copy_bytes},
      {"history_complete",
       std::ranges::all_of(tallies, [&](const Tally& tally) { return tally.unbroken_since < run.started; })},
      {"budgets", past.budgets.to_json()},
      {"takeovers", takeovers.size()},
      {"new_leaders", takeovers},
      {"copies_moved", moves.size()},
      {"moves", moves},
      {"incidents", to_json(plan, incidents)}};
  if (findings) {
    require_whole_run(*findings, run);
    json["verify"] = audit::to_json(*findings);
  }
  return json;
}

}  // namespace tw::report
