#pragma once

#include <gmock/gmock.h>

#include "audit/listing.hpp"
#include "cases/simulation.hpp"
#include "report/incidents.hpp"

namespace tw::cases {

/// A source and eleven stages, under a budget that leaves little for margins.
/// Each hop crosses to the next of four nodes.
inline std::string chain() {
  std::string text = R"(
    federate.source = { type = "Source", pin = 0 }
    federate.stage = { type = "Stage", count = 11, maxwait = "auto", pin = { cycle = [1, 2, 3, 0] } }
    budget.yard = { federates = "stage[10]", within = "70ms" }
    connect = [{ from = "source", to = "stage[0]" })";
  for (int stage = 0; stage < 10; ++stage)
    text += fmt::format(R"(, {{ from = "stage[{}]", to = "stage[{}]" }})", stage, stage + 1);
  return text + "]\n";
}

/// Reads a simulated history as the `history` and `incidents` commands do.
class Lateness : public Simulation {
 protected:
  using Json = nlohmann::ordered_json;

  std::vector<Json> listed(const std::string& kind) {
    const audit::Graph graph{cluster_->plan()};
    const audit::Listing::Filter filter{{kind}, std::vector<bool>(graph.size(), true)};
    std::vector<Json> lines;
    for (const ShardSpec& shard : cluster_->plan().shards) {
      audit::Listing listing{graph, shard, filter, [&](const Json& line) { lines.push_back(line); }};
      for (const storage::Entry& entry : cluster_->history(shard.id)) listing.feed(entry);
    }
    return lines;
  }

  /// The different values of one key.
  std::set<std::string> values(const std::string& kind, const char* key) {
    std::set<std::string> found;
    for (const Json& line : listed(kind)) found.insert(line.at(key).get<std::string>());
    return found;
  }

  /// Such as "node1: stalled".
  static std::string title_of(const report::Incident& incident) {
    std::string nodes = fmt::format("node{}", incident.node);
    for (const NodeId node : incident.other_nodes) nodes += fmt::format(" and node{}", node);
    return nodes + ": " + incident.cause;
  }

  /// The titles of the incidents on all nodes' disks, even if some shards have no leader.
  Lines incidents_so_far() {
    const audit::Graph graph{cluster_->plan()};
    std::vector<report::Tally> tallies;
    std::vector<report::LogEnd> ends;
    for (const ShardSpec& shard : cluster_->plan().shards) {
      report::TallyReader reader{graph, shard};
      for (const storage::Entry& entry : cluster_->kept_incidents(shard.id, shard.copies)) reader.feed(entry);
      tallies.push_back(reader.take());
      for (const WorkerAddress& copy : shard.copies) {
        const storage::Entry entry = cluster_->kept_incidents(shard.id, {&copy, 1}).back();
        ByteView last = *entry.payload;
        ends.push_back({shard.id, copy.node, history::take_header(last).sealed});
      }
    }
    Lines all;
    std::ranges::transform(report::find_incidents(cluster_->plan(), tallies, Time::min(),
                                                  report::find_absences(cluster_->plan(), ends)),
                           std::back_inserter(all), title_of);
    return all;
  }

  /// The incidents' titles. Between them they must hold every timeout and tardy message.
  Lines incidents() {
    const audit::Graph graph{cluster_->plan()};
    std::vector<report::Tally> tallies;
    for (const ShardSpec& shard : cluster_->plan().shards) {
      report::TallyReader reader{graph, shard};
      for (const storage::Entry& entry : cluster_->history(shard.id)) reader.feed(entry);
      tallies.push_back(reader.take());
    }
    Lines all;
    report::Lateness total;
    found_ = report::find_incidents(cluster_->plan(), tallies, Time::min());
    for (const report::Incident& incident : found_) {
      all.push_back(title_of(incident));
      total.add(incident.lateness);
    }
    EXPECT_EQ(total.timeouts, listed("timeout").size());
    EXPECT_EQ(total.tardy, listed("tardy").size());
    return all;
  }

  void pause(NodeId node, Duration duration) {
    cluster_->host(node).pause();
    cluster_->run_for(duration);
    cluster_->host(node).resume();
  }

  std::vector<report::Incident> found_;  // By the last call of `incidents`.
};

}  // namespace tw::cases
