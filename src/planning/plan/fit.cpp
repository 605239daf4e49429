#include "plan/fit.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/text.hpp"
#include "base/units.hpp"
#include "plan/findings.hpp"
#include "plan/hosts.hpp"
#include "plan/work.hpp"

namespace tw::plan {
namespace {

struct Thread {
  double cores = 0;
  FederateId heaviest = none;
};

bool is_too_heavy(const Work& work) { return work.cores > full_thread; }

void check_federates(const Federation& federation, const Traffic& traffic, std::span<const Work> work,
                     Findings& findings) {
  for (FederateId id = 0; id < work.size(); ++id) {
    if (!is_too_heavy(work[id])) continue;
    findings.warning("federate", federation.federates[id].location, [&] {
      return fmt::format(
          "{} may need {:.1f} cores for {:.0f} steps a second, and a federate runs on one thread. Divide "
          "its work among a bank, or gather its inputs in stages",
          federation.federates[id].name, work[id].cores / full_thread, traffic.steps[id]);
    });
  }
}

std::string advice_for(WorkerAddress address, const NodeSpec& node, const Host& host) {
  if (address.worker == 0 || address.worker == node.python_worker())
    return fmt::format("A node has one thread for {}, so add nodes",
                       address.worker == 0 ? "slow reactions and work with no deadline" : "Python");
  if (!node.threads_chosen) return "Raise `threads`, or leave it out";
  return fmt::format(
      "Its host {} {} cores{}. Add cores or nodes, or loosen the `together` groups and budgets that keep "
      "the work on one thread",
      host.stated.cores > 0 ? "has" : "is taken to have", host.machine.cores,
      host.stated.cores > 0 ? "" : ", unless `cores` says otherwise");
}

/// A federate that is too heavy by itself has been reported, and is left out.
void check_threads(const Federation& federation, const Plan& plan, std::span<const Work> work,
                   std::span<const Host> hosts, Findings& findings) {
  std::vector<std::map<std::uint32_t, Thread>> threads(plan.cluster.nodes.size());
  for (FederateId id = 0; id < work.size(); ++id) {
    if (is_too_heavy(work[id])) continue;
    const WorkerAddress leader = plan.shards[plan.placements[id].shard].copies.front();
    Thread& thread = threads[leader.node][leader.worker];
    thread.cores += work[id].cores;
    if (thread.heaviest == none || work[id].cores > work[thread.heaviest].cores) thread.heaviest = id;
  }
  for (const Host& host : hosts) {
    double all = 0;
    for (const NodeId node : host.nodes) {
      for (const auto& [worker, thread] : threads[node]) {
        all += std::min(1.0, thread.cores / full_thread);
        if (thread.cores <= full_thread) continue;
        findings.warning("thread", {}, [&, worker = worker, thread = thread] {
          const NodeSpec& spec = plan.cluster.nodes[node];
          return fmt::format("thread {} of {} may need {:.1f} cores; its heaviest federate is {}. {}", worker,
                             spec.name, thread.cores / full_thread,
                             federation.federates[thread.heaviest].name,
                             advice_for({node, worker}, spec, host));
        });
      }
    }
    if (host.stated.cores == 0 || all <= host.stated.cores) continue;
    findings.warning("cores", {}, [&] {
      return fmt::format("the threads on {} may need {:.1f} cores, and it has {}. Add cores or hosts",
                         plan.cluster.nodes[host.nodes.front()].host, all, host.stated.cores);
    });
  }
}

void check_disk(const Federation& federation, const Plan& plan, std::span<const Work> of_nodes,
                const Host& host, Findings& findings) {
  double rate = 0;
  for (const NodeId node : host.nodes) rate += of_nodes[node].log_bytes;
  const std::string logs = fmt::format("the logs on {}", plan.cluster.nodes[host.nodes.front()].host);
  const auto speed = static_cast<double>(host.machine.disk_bytes_per_second);
  const bool is_stated = host.stated.disk_bytes_per_second > 0;
  // One guess is held against another only where they are far apart.
  if (rate > (is_stated ? speed : 2 * speed)) {
    findings.warning("disk speed", {}, [&] {
      return fmt::format(
          "{} may grow by {:.0f} MB/s, and its disk {} {:.0f} MB/s{}. Use a faster disk, "
          "more hosts or smaller messages",
          logs, rate / 1e6, is_stated ? "takes" : "is assumed to take", speed / 1e6,
          is_stated ? "" : ", unless `disk_speed` says otherwise");
    });
  }
  const Duration window = std::min(federation.retention.replay_window, federation.retention.least_window);
  if (window == forever || host.machine.disk_bytes == 0) return;
  if (const auto room = static_cast<double>(host.machine.disk_bytes); rate * in_seconds(window) > room) {
    findings.warning("disk size", {}, [&] {
      return fmt::format(
          "{} may need {:.1f} GB for {} of history, and its disk has {:.1f} GB. Add room, or lower "
          "retention.replay_window",
          logs, rate * in_seconds(window) / 1e9, to_text(window), room / 1e9);
    });
  }
}

}  // namespace

std::vector<Problem> check_fit(const Federation& federation, const Plan& plan) {
  const Topology topology{federation};
  const Traffic traffic = estimate_traffic(topology);
  const std::vector<Work> work = estimate_work(topology, traffic, plan);
  const std::vector<Work> of_nodes = work_of_nodes(plan, work);
  const std::vector<Host> hosts = hosts_of(plan.cluster);
  Findings findings{federation};
  check_federates(federation, traffic, work, findings);
  check_threads(federation, plan, work, hosts, findings);
  for (const Host& host : hosts) check_disk(federation, plan, of_nodes, host, findings);
  std::vector<Problem> problems = findings.problems();
  if (!problems.empty()) {
    problems.back().text +=
        ". These are estimates: if an output sends far less than it could, say so in `rates`";
  }
  return problems;
}

}  // namespace tw::plan
