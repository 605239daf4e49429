#pragma once

#include "simulation/clock_settings.hpp"
#include "simulation/disk_faults.hpp"
#include "simulation/releaser.hpp"

namespace tw::simulation {

/// What was done to one host that may excuse an overrun there.
struct Alibis {
  struct Freeze {
    Time time{};        // When it ended.
    Time local_time{};  // The host's clock then.
    Duration length{};
  };
  std::vector<Freeze> freezes;
  Time paused_at{};
  ClockSettings clock;                // Of the time that its node goes by.
  Duration offset{};                  // The last of those.
  Time may_hand_over_from = forever;  // It was told to leave, or its disk filled.
};

/// Breaks things at random, and mends them. Each seed uses its own selection of faults, so that some runs are
/// rich in ones that others would mask.
class Faults {
 public:
  explicit Faults(World& world);

  /// One fault or one repair. Time may pass.
  void inject();
  void mend_all();
  /// Takes a receiver or one copy away for seconds, so that backlogs build up.
  void long_outage();
  /// Cuts the power of every node, and leaves one away for seconds.
  void long_absence();
  /// Stops the federation, or tries to while faults go on, and starts it again later.
  void stop_and_restart();
  /// For a stop that has taken place, and whose coordinator has gone.
  void exit_and_start();
  /// Fails the run if a copy has halted with no fault to explain it.
  void check_halts();
  /// Does what a copy asks for when its log is refused, and fails the run if no fault explains that.
  void answer_refusals();

  [[nodiscard]] const std::vector<Alibis>& alibis() const { return alibis_; }
  [[nodiscard]] bool was_full(NodeId node, ShardId shard) const { return filled_.contains({node, shard}); }
  [[nodiscard]] const DiskFaults& disks() const { return disks_; }
  [[nodiscard]] Time first_fault() const { return first_fault_; }

 private:
  struct Kind {
    const char* name;
    void (*apply)(Faults&, NodeId);
  };
  static std::vector<Kind> all_kinds();

  sim::Host& host(NodeId node) { return world_.cluster.host(node); }
  NodeId any_node() { return world_.dice.below(world_.nodes()); }
  /// Calls `harm` for one of the node's disks, or for all.
  void on_disks(NodeId node, const std::function<void(ShardId, storage::SimDisk&)>& harm);
  void start(NodeId node);
  void kill(NodeId node);
  void lose_power(NodeId node);
  void leave(NodeId node);
  void pause(NodeId node);
  void resume(NodeId node);
  void set_clock(NodeId node, Duration offset);
  void note_time_of(NodeId node);
  sim::Weather foul_weather();
  void deploy(ApplyPlan plan, const std::function<void()>& meanwhile = {});
  void lose_power_everywhere();
  void mend_network();
  void mend(NodeId node);

  World& world_;
  DiskFaults disks_;
  std::vector<Kind> kinds_;
  std::vector<Alibis> alibis_;
  std::vector<Duration> skews_;
  Duration earliest_clock_ = forever;
  Duration latest_clock_ = -forever;
  bool a_clock_stepped_ = false;
  std::set<std::pair<NodeId, ShardId>> failing_syncs_;
  std::set<std::pair<NodeId, ShardId>> filled_;
  std::size_t halts_checked_ = 0;
  std::size_t warnings_checked_ = 0;
  std::set<std::pair<NodeId, ShardId>> once_refused_;
  Time first_fault_ = forever;
};

}  // namespace tw::simulation
