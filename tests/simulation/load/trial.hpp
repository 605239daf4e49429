#pragma once

#include <set>

#include "sim/cluster.hpp"
#include "simulation/load/port.hpp"
#include "simulation/load/port_types.hpp"
#include "simulation/outcome.hpp"

namespace tw::simulation {

/// A port on hosts that charge for their work, and the checks that are made of it.
class Trial {
 public:
  /// Every trouble begins here, after a calm that has filled the logs' windows.
  static constexpr Time calm_until = std::chrono::milliseconds{2500};
  /// How long after its cause a state may last.
  static constexpr Duration grace = std::chrono::seconds{2};

  /// Nothing runs until `run_calm`.
  Trial(Port drawn, std::uint64_t seed, bool narrated);

  /// Checks that the port is healthy from a cold start.
  void run_calm();
  void run_until(Time end);

  /// The share of its time that the busiest thread for deadlines worked in the calm.
  [[nodiscard]] double calm_load() const;
  /// The zones with a federate that is planned to run on that node.
  [[nodiscard]] std::set<std::uint32_t> zones_on(NodeId node) const;

  // Each of these first runs for as long as it has to.
  /// Everything is healthy again from `grace` after that time.
  void check_recovery(const char* checker, Time cause_ended);
  /// From the calm's end until then, the machines of the other zones were on time.
  void check_bystanders(const char* checker, const std::set<std::uint32_t>& troubled, Time until);
  /// From the calm's end until then, no machine missed a decision, and only that node overran a hold.
  void check_seamless(NodeId faulted, Time until);
  /// Over that time the threads worked little more than in the calm, and no federate of another zone went
  /// blind.
  void check_dearness(const std::set<std::uint32_t>& troubled, Time until);
  /// After an outage, memory and disks have never taken more than twice what they did in the calm, and the
  /// backlog: those bytes, and the ticks up to the end of the leases, which no timer may skip.
  void check_room(std::uint64_t backlog_bytes);
  /// Checks the ledger and the promises, and ends the trial.
  Outcome finish();

  const Port port;

 private:
  /// Totals for all hosts.
  struct Sample {
    Time time{};
    std::map<WorkerAddress, Duration> worked;
    std::uint64_t wake_ups = 0;
    std::uint64_t packets = 0;
    std::uint64_t batches = 0;
    std::uint64_t logged_bytes = 0;  // By leaders.
    std::uint64_t timeouts = 0;
    std::uint64_t tardy = 0;
    std::uint64_t disk_bytes = 0;
    std::uint64_t memory_bytes = 0;  // The disks are in it.
  };
  struct Load {
    double all = 0;
    double busiest = 0;
    double awake = 0;  // Less the wake-ups, which cannot fill a thread: a busy one has none.
  };

  void take_sample();
  [[nodiscard]] const Sample& sample_at(Time time) const;
  [[nodiscard]] Load load(Time from, Time until) const;
  Decisions::Score score(Time from, Time until, const std::set<std::uint32_t>& left_out = {});
  void check_health(const char* checker, Time from, Time until);
  void narrate() const;
  /// Each period in which a decision was slow or blind.
  void narrate_periods() const;

  bool narrated_;
  Delivered delivered_;
  abi::Catalog types_ = port_types(delivered_);
  std::vector<Sample> samples_;
  Outcome outcome_;

 public:
  sim::Cluster cluster;
};

}  // namespace tw::simulation
