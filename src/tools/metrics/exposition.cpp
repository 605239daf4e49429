#include "metrics/exposition.hpp"

#include <prometheus/text_serializer.h>

#include <limits>

#include "audit/listing.hpp"
#include "base/json.hpp"
#include "base/units.hpp"
#include "health/schedule.hpp"
#include "health/verdict.hpp"
#include "report/spans.hpp"
#include "skew/text.hpp"

namespace tw::metrics {
namespace {

using prometheus::MetricType;
using Labels = std::vector<prometheus::ClientMetric::Label>;

class Exposition {
 public:
  explicit Exposition(const NodeFacts& node) : node_(node) {}

  void gauge(const char* name, const char* help, const Labels& labels, auto value) {
    series(name, help, MetricType::Gauge, labels).gauge.value = static_cast<double>(value);
  }
  void counter(const char* name, const char* help, const Labels& labels, std::uint64_t value) {
    series(name, help, MetricType::Counter, labels).counter.value = static_cast<double>(value);
  }
  prometheus::ClientMetric& series(const char* name, const char* help, MetricType type, Labels labels) {
    prometheus::MetricFamily& family = families_[name];
    if (family.name.empty()) family = {std::string{"tagwarden_"} + name, help, type};
    labels.insert(labels.begin(), {{"federation", node_.federation}, {"node", node_.name}});
    return family.metric.emplace_back(prometheus::ClientMetric{.label = std::move(labels)});
  }

  [[nodiscard]] std::string text() const {
    std::vector<prometheus::MetricFamily> all;
    all.reserve(families_.size());
    for (const auto& [name, family] : families_) all.push_back(family);
    return prometheus::TextSerializer{}.Serialize(all);
  }

 private:
  const NodeFacts& node_;
  std::map<std::string_view, prometheus::MetricFamily> families_;
};

void expose(Exposition& out, const std::string& shard, const std::string& budget,
            const BudgetCounts& counts) {
  const Labels labels{{"shard", shard}, {"budget", budget}};
  out.counter("owed_total", "Work that was released, or is past its budget and is not.", labels, counts.owed);
  out.counter("on_time_total", "Releases within their budget.", labels, counts.on_time);
  auto& histogram =
      out.series("lag_seconds", "From a tag to the release of its work.", MetricType::Histogram, labels)
          .histogram;
  histogram.sample_sum = counts.lag_seconds;
  for (std::size_t bucket = 0; bucket < counts.lags.size(); ++bucket) {
    histogram.sample_count += counts.lags.at(bucket);
    histogram.bucket.push_back({histogram.sample_count, bucket < protocol::lag_bounds.size()
                                                            ? in_seconds(protocol::lag_bounds.at(bucket))
                                                            : std::numeric_limits<double>::infinity()});
  }
}

void expose(Exposition& out, const std::string& shard, const std::string& name, const ClassCounts& counts) {
  out.counter("timeouts_total", "Inputs that the class stopped waiting for.",
              {{"shard", shard}, {"class", name}}, counts.timeouts);
  for (std::size_t verdict = 0; verdict < counts.tardy.size(); ++verdict) {
    const std::string text{skew::to_text(static_cast<history::Verdict>(verdict))};
    out.counter("tardy_total", "Messages that reached the class too late.",
                {{"shard", shard}, {"class", name}, {"verdict", text}}, counts.tardy.at(verdict));
  }
  for (std::size_t cause = 0; cause < counts.overruns.size(); ++cause) {
    const std::string text{audit::to_text(static_cast<history::OverrunCause>(cause))};
    out.counter("overruns_total", "Tags held over 5 ms past their maxwait.",
                {{"shard", shard}, {"class", name}, {"cause", text}}, counts.overruns.at(cause));
  }
}

void expose(Exposition& out, const Labels& shard, const protocol::FleetStanding& fleet) {
  for (std::size_t state = 0; state < fleet.posts.size(); ++state) {
    out.gauge("fleet_posts", "Vehicles' seats and ports.",
              {shard.front(), {"state", protocol::attendance_names.at(state)}}, fleet.posts.at(state));
  }
  out.gauge("fleet_clock_error_seconds", "Of the connected vehicle whose clock is furthest off.", shard,
            in_seconds(fleet.worst_clock));
  out.gauge("fleet_command_age_seconds", "Of the connected vehicle whose last command is oldest.", shard,
            in_seconds(fleet.oldest_command));
  for (const auto& [outcome, count] : {std::pair{"fresh", fleet.commands.fresh},
                                       {"late", fleet.commands.late},
                                       {"missing", fleet.commands.missing}}) {
    out.gauge("fleet_recent_commands", "As roamers have reported them in the last two seconds.",
              {shard.front(), {"outcome", outcome}}, count);
  }
  out.gauge("fleet_arrival_age_seconds", "The worst of those commands, when it was read.", shard,
            in_seconds(fleet.commands.worst_age));
  out.gauge("fleet_stopped_seats", "Those whose roamer reports that its fail-safe is on.", shard,
            fleet.stopped);
  std::set<std::string_view> named;
  for (const protocol::Post& post : fleet.silent) {
    if (!named.insert(post.vehicle).second) continue;
    // A client chooses its name, and Prometheus refuses a whole scrape for one byte that is not UTF-8.
    const auto name = nlohmann::json::parse(json_line(nlohmann::json(post.vehicle))).get<std::string>();
    out.gauge("vehicle_silent_seconds", "How long the vehicle has been silent.",
              {shard.front(), {"vehicle", name}}, in_seconds(post.away_for));
  }
}

void expose_leader(Exposition& out, const Labels& shard, const protocol::ShardStatus& status) {
  expose(out, shard, status.fleet);
  for (const protocol::InformedStanding& each : status.standing.informed) {
    const Labels labels{shard.front(), {"class", each.federate_class}};
    out.gauge("recent_decisions", "The class's steps in the last ten seconds.", labels, each.decisions);
    out.gauge("recent_informed_decisions", "Those that timed no input out.", labels, each.informed);
  }
  out.gauge("shard_current_copies", "Copies that keep up with the leader.", shard, status.current_copies);
  out.gauge("shard_lag_seconds", "How long the oldest event has been due.", shard, in_seconds(status.lag));
  out.gauge("shard_waiting_federates", "Federates that hold a due event for an input.", shard,
            status.waiting);
  out.gauge("shard_queued_bytes", "Messages queued at federates with a due event.", shard,
            status.queued_bytes);
  out.gauge("shard_uncommitted_bytes", "Work that is not committed yet.", shard, status.uncommitted_bytes);
  out.gauge("shard_held_by_quota", "1 while the quota holds the shard's work back.", shard,
            status.hold == protocol::Hold::quota);
  out.gauge("shard_unheard_senders", "Sending shards that are out of touch.", shard, status.unheard.size());
  for (const char* kind : {"shard", "sink", "subscriber"}) {
    Index longest = 0;
    for (const protocol::Backlog& backlog : status.backlogs) {
      if (backlog.kind() == kind) longest = std::max(longest, backlog.entries);
    }
    out.gauge("shard_backlog_entries", "Log entries that the slowest reader has yet to take.",
              {shard.front(), {"reader", kind}}, longest);
  }
}

void expose(Exposition& out, const NodeFacts& node, const Legend& legend, const ShardSpec& spec,
            const Figures& figures) {
  const Labels shard{{"shard", std::to_string(spec.id)}};
  const auto found = figures.copies.find(spec.id);
  const protocol::ShardStatus* status = found == figures.copies.end() ? nullptr : &found->second;
  out.gauge("shard_copies", "Copies that the shard should have.", shard, spec.copies.size());
  out.gauge("shard_planned_leader", "1 on the node that is meant to lead.", shard,
            spec.copies.front().node == node.id);
  out.gauge("shard_leader", "1 on the node that serves as leader.", shard, status && status->serving);
  out.gauge("shard_halted", "1 if this copy has stopped for good.", shard,
            status && status->role == "halted");
  for (const auto& [budget, rate] : health::scheduled_per_second(legend, spec)) {
    out.gauge("shard_scheduled_per_second", "Releases that timers call for.",
              {shard.front(), {"budget", legend.budgets.at(budget).name}}, rate);
  }
  if (status == nullptr) return;
  out.gauge("shard_term", "It rises with each election.", shard, status->term);
  out.gauge("shard_stored_bytes", "The size of this copy's log.", shard, status->stored_bytes);
  out.gauge("shard_quota_bytes", "The size at which new ingress is refused.", shard, status->quota_bytes);
  out.gauge("shard_disk_full", "1 while this copy cannot write.", shard, status->disk_full);
  if (status->serving) expose_leader(out, shard, *status);
}

void expose_quarantines(Exposition& out, const Legend& legend, const std::vector<ShardSpec>& shards,
                        const Figures& figures) {
  std::map<std::uint32_t, std::size_t> by_class;
  for (const ShardSpec& spec : shards) {
    for (const FederateSpec& federate : spec.federates) by_class.try_emplace(legend.class_of(spec, federate));
    if (!figures.copies.contains(spec.id)) continue;
    for (const history::Quarantine& quarantine : figures.copies.at(spec.id).quarantined)
      ++by_class[legend.class_of(spec, spec.federates.at(quarantine.federate))];
  }
  for (const auto& [id, count] : by_class)
    out.gauge("quarantined_federates", "Federates in quarantine.", {{"class", legend.classes.at(id)}}, count);
}

void expose_clock(Exposition& out, const Figures& figures) {
  protocol::ClockStatus clock;
  for (const auto& [id, status] : figures.copies) clock.include(status.clock);
  out.gauge("clock_alarms", "Peers whose clock is certainly past max_skew.", {}, clock.alarms.size());
  out.gauge("clock_far_off", "1 while the node does no work because of its clock.", {}, clock.far_off);
  const history::Offset offset = clock.bearing.offset;
  if (offset.bound == forever) return;
  out.gauge("clock_skew_seconds", "How far the host is ahead of the cluster time.", {},
            in_seconds(clock.host_ahead()));
  out.gauge("clock_skew_bound_seconds", "The most by which that may be wrong.", {}, in_seconds(offset.bound));
}

void expose(Exposition& out, const health::Verdict& verdict) {
  out.gauge("healthy", "1 if this node finds no trouble with its copies.", {}, verdict.healthy());
  std::set<std::pair<health::Kind, ShardId>> troubles;
  for (const health::Trouble& trouble : verdict.troubles) {
    for (const ShardId shard : trouble.shards) troubles.emplace(trouble.kind, shard);
  }
  for (const auto& [kind, shard] : troubles) {
    out.gauge("trouble", "1 while the shard has this kind of trouble.",
              {{"shard", std::to_string(shard)}, {"kind", std::string{health::to_text(kind)}}}, 1);
  }
}

void expose(Exposition& out, const shard::Counters& traffic) {
  for (const auto& [kind, bytes] : {std::pair{"data", traffic.data_bytes},
                                    {"progress", traffic.progress_bytes},
                                    {"copy", traffic.copy_bytes}})
    out.counter("sent_bytes_total", "Sent to other shards and copies.", {{"kind", kind}}, bytes);
  out.counter("logged_bytes_total", "Added to the logs of the shards that it leads.", {},
              traffic.logged_bytes);
  out.counter("batches_total", "Log entries made.", {}, traffic.batches);
}

}  // namespace

std::string exposition(const NodeFacts& node, const Legend& legend, const std::vector<ShardSpec>& shards,
                       const Figures& figures) {
  Exposition out{node};
  std::map<std::string, Duration> limits;
  for (const auto& [shard, counts] : figures.counts) {
    for (const BudgetCounts& each : counts.budgets) {
      const Legend::NamedBudget& budget = legend.budgets.at(each.id);
      limits[budget.name] = budget.within;
      expose(out, std::to_string(shard), budget.name, each);
    }
    for (const ClassCounts& each : counts.classes)
      expose(out, std::to_string(shard), legend.classes.at(each.id), each);
  }
  for (const auto& [shard, status] : figures.copies) {
    for (const protocol::BudgetStanding& budget : status.standing.budgets) {
      if (status.serving) limits[budget.name] = budget.within;  // An `apply` may have changed it.
    }
  }
  for (const auto& [budget, within] : limits)
    out.gauge("budget_seconds", "The budget's limit.", {{"budget", budget}}, in_seconds(within));
  for (const ShardSpec& spec : shards) expose(out, node, legend, spec, figures);
  expose(out, health::judge_own(node.id, shards, figures.copies));
  expose_quarantines(out, legend, shards, figures);
  expose_clock(out, figures);
  expose(out, figures.traffic);
  out.gauge("worker_silence_seconds", "The longest since any worker last reported.", {},
            in_seconds(figures.silence));
  out.gauge("drained", "1 while an operator keeps leadership off the node.", {}, node.drained);
  out.gauge("certificate_left_seconds", "Until the node's certificate expires.", {},
            in_seconds(node.certificate_left));
  return out.text();
}

}  // namespace tw::metrics
