#include "gather/merge.hpp"

#include <fmt/format.h>

#include "audit/copies_at_hand.hpp"
#include "base/error.hpp"
#include "base/scratch_directory.hpp"
#include "base/text.hpp"
#include "report/build.hpp"

namespace tw::gather {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

void check_and_sort(const Plan& plan, std::vector<Summary>& summaries) {
  std::ranges::sort(summaries, {}, &Summary::node);
  for (const Summary& summary : summaries) {
    if (summary.identity != summaries.front().identity)
      throw Error("the summaries are of different federations");
  }
  const auto twice = std::ranges::adjacent_find(summaries, {}, &Summary::node);
  if (twice != summaries.end())
    throw Error("there are two summaries of {}", plan.cluster.nodes.at(twice->node).name);
}

report::RunRecord record_run(const Plan& plan, const std::vector<Summary>& summaries,
                             const MergeOptions& options) {
  Reading last{.time = Time::min()};
  const auto rank = [](const Reading& reading) {
    return std::pair{reading.stopped != forever, reading.time};
  };
  for (const Summary& summary : summaries) {
    if (!summary.readings.empty() && rank(summary.readings.back()) > rank(last))
      last = summary.readings.back();
  }
  if (last.time == Time::min()) throw Error("none of these nodes ran with --measure");
  const Time end = std::min(last.stopped, last.time);
  Time from = options.from;
  for (const Summary& summary : summaries) {
    for (const CopySummary& copy : summary.copies) {
      // What came before a change is in another generation's logs.
      from = std::max(from, copy.digests.seeded_at + Duration{1});
      if (copy.tally.went_on_after(last.stopped)) last.stop_completed = false;
    }
  }
  const Time until = std::min(end, options.until.value_or(end));
  if (until < from) {
    throw Error("there is no tag to cover from {} until {}: see --from and --until. The run ended at {}",
                to_text(from), to_text(until), to_text(end));
  }
  report::RunRecord run{
      .started = from, .stopped = until, .stop_completed = last.stop_completed, .faults = options.faults};
  std::vector<report::LogEnd> ends;
  for (const Summary& summary : summaries) {
    for (const CopySummary& copy : summary.copies)
      ends.push_back({copy.shard, summary.node, copy.tally.last_sealed});
    const Usage usage = usage_within(summary.readings, {run.started, run.stopped});
    run.ready_after = std::max(run.ready_after, usage.ready_after);
    run.cores += usage.cores();
    run.peak_rss_bytes += usage.peak_rss_bytes;
    run.data_bytes += usage.used.data_bytes;
    run.progress_bytes += usage.used.progress_bytes;
    run.copy_bytes += usage.used.copy_bytes;
  }
  run.absences = report::find_absences(plan, ends);
  return run;
}

audit::Violations lost_copies(const Plan& plan, const std::vector<Summary>& summaries) {
  std::vector<audit::Holding> holdings;
  for (const Summary& summary : summaries) {
    audit::Holding& holding = holdings.emplace_back(audit::Holding{summary.node});
    for (const CopySummary& copy : summary.copies) {
      holding.shards.push_back(copy.shard);
      if (copy.lacks_log) holding.lacking.push_back(copy.shard);
    }
  }
  return audit::take_stock(plan, holdings).lost;
}

/// The highest stands for its shard.
auto merit_of(NodeId node, const CopySummary& copy) {
  return std::tuple{copy.last > 0, copy.last_term, copy.last, copy.digests.whole, none - node};
}

void forget_tags(report::Tally& tally) {
  tally.slices.clear();
  tally.timed_out.clear();
  tally.footprints = {};
}

/// By shard; null where no copy has an entry. The others are compared with it.
std::vector<CopySummary*> choose_copies(const Plan& plan, std::vector<Summary>& summaries,
                                        audit::Findings& findings) {
  std::vector<std::vector<std::pair<NodeId, CopySummary*>>> copies(plan.shards.size());
  for (Summary& summary : summaries) {
    findings.violations.add(summary.damage);
    for (CopySummary& copy : summary.copies) {
      if (copy.last > 0) copies.at(copy.shard).emplace_back(summary.node, &copy);
    }
  }
  std::vector<CopySummary*> chosen(copies.size());
  for (ShardId shard = 0; shard < copies.size(); ++shard) {
    if (copies[shard].empty()) continue;
    const auto [holder, best] = std::ranges::max(
        copies[shard], {}, [](const auto& copy) { return merit_of(copy.first, *copy.second); });
    chosen[shard] = best;
    for (const auto& [node, copy] : copies[shard]) {
      const auto& nodes = plan.cluster.nodes;
      compare_copies(shard, best->digests, copy->digests,
                     fmt::format("{} and {}", nodes.at(holder).name, nodes.at(node).name), findings);
    }
  }
  return chosen;
}

/// A node keeps its samples through a change, which may give their numbers to other federates or to none.
bool is_of_run(const Plan& plan, const report::RunRecord& run, const history::ReleaseSample& sample) {
  return report::Span{run.started, run.stopped}.contains(sample.tag) && sample.shard < plan.shards.size() &&
         sample.federate < plan.shards[sample.shard].federates.size() &&
         plan.shards[sample.shard].federates[sample.federate].budget != none;
}

/// Shows which machines a budget's misses come from.
std::uint64_t count_late(const Plan& plan, const std::vector<report::Tally>& tallies,
                         const ReleaseColumns& releases, const report::RunRecord& run) {
  std::uint64_t late = 0;
  releases.visit([&](const history::ReleaseSample& sample) {
    if (!is_of_run(plan, run, sample)) return;
    const std::uint32_t budget = plan.shards[sample.shard].federates[sample.federate].budget;
    late += sample.released - sample.tag > tallies[sample.shard].within(plan, budget, sample.tag) ? 1 : 0;
  });
  return late;
}

Json machines(const Plan& plan, const std::vector<report::Tally>& tallies,
              const std::vector<Summary>& summaries, const report::RunRecord& run) {
  Json each = Json::object();
  for (const Summary& summary : summaries) {
    Json& figures = each[plan.cluster.nodes.at(summary.node).name];
    figures = to_json(usage_within(summary.readings, {run.started, run.stopped}));
    figures["late_releases"] = count_late(plan, tallies, summary.releases, run);
  }
  Json json{{"missing", Json::array()}};
  for (const NodeSpec& node : plan.cluster.nodes) {
    if (!node.retired && !each.contains(node.name)) json["missing"].push_back(node.name);
  }
  for (const auto& [key, example] : each.front().items()) {
    std::vector<std::pair<double, std::string>> values;
    for (const auto& [name, figures] : each.items()) values.emplace_back(figures.at(key), name);
    std::ranges::sort(values);
    json["median"][key] = values[values.size() / 2].first;
    json["most"][key] = values.back().first;
    json["most_at"][key] = values.back().second;
  }
  json["each"] = std::move(each);
  return json;
}

}  // namespace

std::vector<Summary> load_summaries(const std::vector<fs::path>& files) {
  std::vector<Summary> summaries;
  summaries.reserve(files.size());
  std::map<ShardId, std::pair<NodeId, CopySummary*>> best;
  for (const fs::path& file : files) {
    Summary& summary = summaries.emplace_back(load_summary(file));
    summary.releases.federates.shrink_to_fit();
    for (CopySummary& copy : summary.copies) {
      std::pair other{summary.node, &copy};
      const auto [entry, is_first] = best.try_emplace(copy.shard, other);
      if (is_first) continue;
      const auto& [node, so_far] = entry->second;
      if (merit_of(summary.node, copy) > merit_of(node, *so_far)) std::swap(entry->second, other);
      forget_tags(other.second->tally);
    }
  }
  return summaries;
}

Json merge(const Plan& plan, std::vector<Summary> summaries, const MergeOptions& options) {
  check_and_sort(plan, summaries);
  report::RunRecord run = record_run(plan, summaries, options);

  audit::Findings findings{.shards = std::vector<audit::Coverage>(plan.shards.size())};
  std::vector<report::Tally> tallies(plan.shards.size());
  std::vector<const Digests*> digests(plan.shards.size());
  for (CopySummary* copy : choose_copies(plan, summaries, findings)) {
    if (copy == nullptr) continue;
    tallies[copy->shard] = std::move(copy->tally);
    std::erase_if(tallies[copy->shard].slices, [&](const auto& slice) { return slice.first > run.stopped; });
    digests[copy->shard] = &copy->digests;
    findings.shards[copy->shard] = copy->coverage;
    findings.violations.add(copy->violations);
    findings.pending += copy->pending;
    require_whole_log(plan.shards[copy->shard], copy->digests, findings);
  }
  findings.violations.add(lost_copies(plan, summaries));
  compare_links(plan, digests, run.stop_completed, findings);

  const ScratchDirectory scratch;
  run.releases = scratch.path();
  history::ReleaseWriter releases{run.releases};
  for (const Summary& summary : summaries) {
    summary.releases.visit([&](const history::ReleaseSample& sample) {
      if (is_of_run(plan, run, sample)) releases.record(sample);
    });
  }

  Json json = report::build(plan, audit::Graph{plan}, tallies, run, std::move(findings));
  json["stop_completed"] = run.stop_completed;
  json["machines"] = machines(plan, tallies, summaries, run);
  return json;
}

std::string describe_machines(const Json& report) {
  const Json& machines = report.at("machines");
  std::string text = fmt::format("{:<24} {:>12} {:>12}\n", "of one node", "median", "most");
  for (const auto& [key, median] : machines.at("median").items()) {
    text += fmt::format("{:<24} {:>12.2f} {:>12.2f} {}\n", key, median.get<double>(),
                        machines.at("most").at(key).get<double>(),
                        machines.at("most_at").at(key).get<std::string>());
  }
  if (const Json& missing = machines.at("missing"); !missing.empty()) {
    text += fmt::format("{} nodes have no summary, such as {}; what they released counts as missed\n",
                        missing.size(), missing.front().get<std::string>());
  }
  if (!report.at("stop_completed").get<bool>())
    text += "no node saw a completed stop, so links with messages on their way were not compared\n";
  return text;
}

}  // namespace tw::gather
