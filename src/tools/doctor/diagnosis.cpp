#include "doctor/diagnosis.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/text.hpp"
#include "base/units.hpp"
#include "plan/planner.hpp"
#include "plan/summary.hpp"

namespace tw::doctor {
namespace {

using namespace std::chrono_literals;

constexpr Duration longest_overrun = 5ms;  // What a federate may hold a tag past its maxwait.
constexpr std::uint64_t wanted_socket_buffer = 2U << 20U;

std::string short_text(Duration duration) { return fmt::format("{:.2f} ms", in_ms(duration)); }

std::string text_of(const Spread& spread) {
  return fmt::format("p50 {}, p99 {}, p99.9 {}, worst {}", short_text(spread.p50), short_text(spread.p99),
                     short_text(spread.p999), short_text(spread.worst));
}

std::string gibibytes(std::uint64_t bytes) {
  return fmt::format("{:.1f} GiB", static_cast<double>(bytes) / (1U << 30U));
}

Finding graded(Finding finding, Grade grade, std::string advice) {
  finding.grade = grade;
  finding.advice = std::move(advice);
  return finding;
}

bool spans_hosts(const Cluster& cluster) {
  return std::ranges::any_of(cluster.nodes, [&](auto& node) { return node.host != cluster.nodes[0].host; });
}

/// The cluster with no less `hop` and `reserve` than the readings need, even on a perfect network.
Cluster as_measured(Cluster cluster, const Readings& readings) {
  const auto at_least = [](Duration& setting, Duration needed) {
    if (needed > setting) setting = std::chrono::ceil<std::chrono::milliseconds>(needed);
  };
  at_least(cluster.hop, readings.sync.p99 + readings.wake.p99);
  at_least(cluster.reserve, readings.wake.p999 + readings.sync.p999 - readings.sync.p99);
  return cluster;
}

Finding judge_clock(const Readings& readings, const Cluster& cluster) {
  const Grade if_bad = spans_hosts(cluster) ? Grade::failed : Grade::warning;
  if (!readings.clock_error) {
    return {"clock", if_bad, "not synchronised",
            "For several hosts, run chrony with rtcsync, or ptp4l and phc2sys."};
  }
  Finding clock{.subject = "clock", .measured = "synchronised to about " + short_text(*readings.clock_error)};
  if (2 * *readings.clock_error <= cluster.max_skew) return clock;
  return graded(clock, if_bad,
                fmt::format("Two such hosts can differ by more than max_skew ({}). Use a time server on "
                            "the same network, or PTP, or raise max_skew.",
                            to_text(cluster.max_skew)));
}

Finding judge_priority(const Readings& readings) {
  if (readings.realtime) return {"priority", Grade::ok, "real-time priority is permitted"};
  return {"priority", Grade::warning, "real-time priority is not permitted to this user",
          "Run nodes under tagwarden@.service, or give the user an rtprio limit of 11."};
}

Finding judge_timers(const Readings& readings) {
  Finding timers{.subject = "timers", .measured = "late by " + text_of(readings.wake)};
  if (readings.wake.worst <= longest_overrun) return timers;
  return graded(timers, readings.wake.p999 > longest_overrun ? Grade::failed : Grade::warning,
                "A wake-up over 5 ms late is an overrun. Permit real-time priority, move other work off "
                "this host, choose the performance governor, and give a virtual machine its own cores.");
}

Finding judge_disk(const Readings& readings, const Cluster& cluster) {
  Finding disk{.subject = "disk",
               .measured = fmt::format("syncs take {}; each hop waits for one, so p99 must be within {}",
                                       text_of(readings.sync),
                                       short_text(std::max(cluster.hop - readings.wake.p99, Duration{})))};
  if (readings.disk_is_memory) {
    return graded(disk, Grade::failed,
                  "This folder is in memory, so a reboot loses its logs. Put --data on a disk.");
  }
  const Cluster needed = as_measured(cluster, readings);
  if (needed.hop == cluster.hop && needed.reserve == cluster.reserve) return disk;
  return graded(
      disk, Grade::warning,
      fmt::format("With the timers, that is more than the planner assumes. Give the logs an SSD of "
                  "their own, or set at least hop = \"{}\" and reserve = \"{}\" in the cluster file.",
                  to_text(needed.hop), to_text(needed.reserve)));
}

Finding judge_sockets(const Readings& readings) {
  Finding sockets{.subject = "sockets",
                  .measured = fmt::format("buffers of up to {} KiB", readings.socket_buffer_bytes >> 10U)};
  if (readings.socket_buffer_bytes >= wanted_socket_buffer) return sockets;
  return graded(sockets, Grade::warning,
                fmt::format("That limits a busy link. Set net.core.rmem_max and net.core.wmem_max to {}.",
                            wanted_socket_buffer));
}

Finding judge_budgets(const Readings& readings, const Cluster& cluster, const Federation& federation) {
  const Cluster needed = as_measured(cluster, readings);
  Finding budgets{.subject = "budgets",
                  .measured = fmt::format("with a hop of {} and a reserve of {}", to_text(needed.hop),
                                          to_text(needed.reserve))};
  constexpr const char* cure = "Cure the disk and the timers, or widen the budget.";
  const plan::Outcome outcome = plan::make_plan(federation, needed);
  if (!outcome.plan) {
    budgets.measured += ", " + std::ranges::find(outcome.problems, false, &Problem::warning)->text;
    return graded(budgets, Grade::failed, cure);
  }
  for (const auto& budget : plan::summarize(federation, *outcome.plan).budgets) {
    if (budget.longest_hop < needed.hop) {
      budgets.measured +=
          fmt::format(", '{}' bears hops of only {}", budget.name, short_text(budget.longest_hop));
      budgets = graded(budgets, Grade::failed, cure);
    } else if (!budget.path.empty())
      budgets.measured += fmt::format(", '{}' has {} of slack", budget.name, to_text(budget.slack));
  }
  return budgets;
}

Finding judge_room(const Readings& readings, const Federation& federation, const Plan& plan) {
  std::map<NodeId, std::uint64_t> copies;
  std::uint64_t most = 0;
  for (const ShardSpec& shard : plan.shards) {
    for (const WorkerAddress holder : shard.copies) most = std::max(most, ++copies[holder.node]);
  }
  const std::uint64_t each = federation.retention.quota_bytes + federation.retention.incident_quota_bytes;
  Finding room{.subject = "room",
               .measured = fmt::format("{} free, and the quotas of a node's logs come to {} x {}",
                                       gibibytes(readings.free_bytes), most, gibibytes(each))};
  if (most == 0 || readings.free_bytes / most >= each) return room;
  return graded(
      room, Grade::warning,
      "A backlog could fill the disk before it meets its quota. Lower retention.quota, or add space.");
}

Finding judge_throughput(const Readings& readings, const Cluster& cluster, const Federation& federation,
                         const Plan& plan) {
  // A message is logged by its sender, and again by each shard that it crosses to.
  const plan::Summary summary = plan::summarize(federation, plan);
  const double share = std::min(1.0, cluster.copies / static_cast<double>(cluster.nodes.size()));
  const double needed = (summary.delivered.bytes + summary.between_shards.bytes) * share;
  Finding writes{.subject = "writes",
                 .measured = fmt::format("{:.0f} MB/s, for logs that grow by about {:.1f} MB/s on each node",
                                         readings.disk_bytes_per_second / 1e6, needed / 1e6)};
  if (readings.disk_bytes_per_second >= 2 * needed) return writes;
  return graded(writes, Grade::warning, "Catching up takes twice that. Use a faster disk, or more nodes.");
}

}  // namespace

std::vector<Finding> judge_host(const Readings& readings, const Cluster& cluster) {
  return {judge_clock(readings, cluster), judge_priority(readings), judge_timers(readings),
          judge_disk(readings, cluster), judge_sockets(readings)};
}

std::vector<Finding> judge_federation(const Readings& readings, const Cluster& cluster,
                                      const Federation& federation, const Plan& plan) {
  std::vector findings{judge_room(readings, federation, plan),
                       judge_throughput(readings, cluster, federation, plan)};
  if (!federation.budgets.empty()) findings.push_back(judge_budgets(readings, cluster, federation));
  return findings;
}

}  // namespace tw::doctor
