#include "simulation/load/troubles.hpp"

#include "simulation/load/trial.hpp"

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Time begin = Trial::calm_until;

class Troubles {
 public:
  Troubles(std::uint64_t seed, bool narrated) : seed_(seed), narrated_(narrated) {}

  Outcome calm() { return start().finish(); }

  /// Every machine sends more than the threads can take.
  Outcome burst() {
    const Time worked_off = surge(port_.zones(), dice_.pick({1.2, 2.0}), dice_.pick({300ms, 1000ms}));
    trial_->check_recovery("recovery", worked_off);
    return trial_->finish();
  }

  /// One zone alone is twice what its thread can take.
  Outcome hot_zone() {
    const Time worked_off = surge(1, 2.0, dice_.pick({1s, 2s}));
    trial_->check_bystanders("punctual", {0}, worked_off);
    trial_->check_recovery("recovery", worked_off);
    return trial_->finish();
  }

  Outcome late_feeds() {
    start();
    return run_late_feeds();
  }

  Outcome slow_syncs() {
    const Duration sync = dice_.pick({3ms, 10ms});
    const bool pauses = dice_.one_in(3);
    if (pauses) leave_room_for_a_guest();
    for (NodeId node = 0; node < port_.nodes; ++node) {
      sim::Host& host = make().cluster.host(node);
      host.fastest_sync = host.slowest_sync = sync;
    }
    start();
    return pauses ? run_pause() : run_late_feeds();
  }

  /// Copies and links are 20 ms of round trip apart, and for a while one zone's scans are large.
  Outcome far() {
    const std::size_t surge_bytes = dice_.pick({40'000'000U, 100'000'000U});  // Each second.
    const std::size_t calm_bytes = std::size_t{Port::first_zone_size} * 25 * 512 * port_.bytes_times;
    port_.share = 0.1;  // Those bytes take half a thread.
    port_.budget = 200ms;
    port_.hop = 35ms;
    port_.surge = {.from = begin,
                   .until = begin + 1s,
                   .zones = 1,
                   .scan_times = static_cast<std::uint32_t>(surge_bytes / calm_bytes)};
    make().cluster.fabric.weather.delay = 10ms;
    start().check_bystanders("punctual", {}, port_.surge.until);
    trial_->check_recovery("recovery", port_.surge.until);
    return trial_->finish();
  }

  // One node fails in one of these ways, and no machine may notice.
  Outcome pause() {
    const NodeId node = strike();
    pause_for(node, dice_.pick({15ms, 30ms, 300ms, 1000ms}));
    return hide(node);
  }

  Outcome pauses() {
    const NodeId node = strike();
    for (int left = 5; left > 0; --left) {
      pause_for(node, dice_.pick({15ms, 40ms, 100ms}));
      run_for(dice_.pick({20ms, 100ms, 400ms}) + any_phase());
    }
    return hide(node);
  }

  /// It is stopped for most of every 20 ms.
  Outcome starve() {
    const NodeId node = strike();
    const Duration stopped = dice_.pick({10ms, 14ms, 18ms});
    for (int left = 100; left > 0; --left) {
      pause_for(node, stopped);
      run_for(20ms - stopped);
    }
    return hide(node);
  }

  /// Half the time it comes back with an empty disk.
  Outcome kill() {
    const NodeId node = strike();
    trial_->cluster.kill(node);
    run_for(dice_.pick({300ms, 2000ms}));
    if (dice_.one_in(2)) trial_->cluster.host(node).wipe();
    trial_->cluster.start(node);
    return hide(node);
  }

  Outcome cut() { return cut_off(true, true); }

  Outcome one_way() {
    const bool mute = dice_.one_in(2);
    return cut_off(mute, !mute);
  }

  /// All that it sends is late.
  Outcome delay() {
    const NodeId node = strike();
    sim::Fabric& fabric = trial_->cluster.fabric;
    for (NodeId peer = 0; peer < port_.nodes; ++peer) fabric.set_weather(node, peer, {.delay = 15ms});
    run_for(2s);
    fabric.clear_local_weather();
    return hide(node);
  }

  Outcome slow_disk() {
    const NodeId node = strike();
    sim::Host& host = trial_->cluster.host(node);
    const std::pair usual{host.fastest_sync, host.slowest_sync};
    host.fastest_sync = host.slowest_sync = dice_.pick({10ms, 50ms, 500ms});
    run_for(2s);
    std::tie(host.fastest_sync, host.slowest_sync) = usual;
    return hide(node);
  }

  /// A step of a rolling restart: it hands its shards over, leaves, and gets them back.
  Outcome restart() {
    const NodeId node = strike();
    sim::Host& host = trial_->cluster.host(node);
    host.post_to_all([](shard::Worker& worker) { worker.set_drained(true); });
    run_for(dice_.pick({0ms, 500ms}));
    host.post_to_all([](shard::Worker& worker) { worker.retire(); });
    for (int left = 2000; left > 0 && !host.retired(); --left) run_for(1ms);
    trial_->cluster.kill(node);
    run_for(300ms);
    trial_->cluster.start(node);
    return hide(node);
  }

  Outcome blackout() {
    sim::Cluster& cluster = start().cluster;
    const Duration outage = dice_.pick({6s, 60s, 600s});
    for (NodeId node = 0; node < port_.nodes; ++node) cluster.lose_power(node);
    trial_->run_until(begin + outage);
    cluster.start_all();
    trial_->check_recovery("fresh brakes", begin + outage);
    // Each charge is in two shards' logs, on three copies.
    constexpr std::uint64_t bytes_per_charge = std::uint64_t{32} * 2 * 3;
    trial_->check_room(outage / Delivered::billing_period * Port::meters * bytes_per_charge);
    return trial_->finish();
  }

 private:
  Trial& make() { return trial_ ? *trial_ : trial_.emplace(port_, seed_, narrated_); }
  Trial& start() {
    make().run_calm();
    return *trial_;
  }

  /// A thread that takes over a shard has twice the steps.
  void leave_room_for_a_guest() { port_.share = std::min(port_.share, 0.2); }

  /// Returns when the backlog could have been worked off.
  Time surge(std::uint32_t zones, double share, Duration lasts) {
    port_.surge = {.from = begin, .until = begin + lasts, .zones = zones, .scan_times = 4};
    Delivered unused{{0, {}}};
    const double at_worst = port_.size_surge(share, port_types(unused));
    // Waking and packets take less of a thread that never rests, so some room is always left.
    const double room = std::max(1 - start().calm_load(), 0.5);
    const double excess = at_worst - port_.share - room;
    return port_.surge.until + std::chrono::duration_cast<Duration>(lasts * excess / room);
  }

  /// A tenth of the lidars, from the first zones, are late by more than the budget.
  Outcome run_late_feeds() {
    const Time end = begin + 2s;
    std::set<std::uint32_t> zones;
    for (const Duration lag : {60ms, 0ms}) {
      for (std::size_t machine = 0; machine < port_.machines.size() / 10; ++machine) {
        trial_->cluster.set_lag(fmt::format("lidar[{}]", machine), lag);
        zones.insert(port_.machines[machine].zone);
      }
      trial_->run_until(end);
    }
    trial_->check_bystanders("punctual", zones, end);
    trial_->check_dearness(zones, end);
    trial_->check_recovery("recovery", end);
    return trial_->finish();
  }

  Outcome run_pause() {
    const NodeId node = dice_.below(port_.nodes);
    pause_for(node, dice_.pick({30ms, 300ms, 1000ms}));
    return outlast(node);
  }

  void run_for(Duration duration) { trial_->run_until(trial_->cluster.now() + duration); }
  Duration any_phase() { return Duration{dice_.below(Decisions::period.count())}; }

  /// Runs up to the moment of a fault, and returns its node.
  NodeId strike() {
    leave_room_for_a_guest();
    start();
    run_for(any_phase());
    const NodeId node = dice_.below(port_.nodes);
    if (narrated_) fmt::print("at {:.1f} ms node {} fails\n", trial_->cluster.now() / 1.0ms, node);
    return node;
  }

  void pause_for(NodeId node, Duration duration) {
    trial_->cluster.host(node).pause();
    run_for(duration);
    trial_->cluster.host(node).resume();
  }

  Outcome cut_off(bool mute, bool deaf) {
    const NodeId node = strike();
    for (NodeId peer = 0; peer < port_.nodes; ++peer) {
      if (mute) trial_->cluster.fabric.cut(node, peer);
      if (deaf) trial_->cluster.fabric.cut(peer, node);
    }
    run_for(dice_.pick({300ms, 2000ms}));
    trial_->cluster.heal();
    return hide(node);
  }

  Outcome hide(NodeId node) { return outlast(node, true); }

  /// That node has just come back.
  Outcome outlast(NodeId node, bool seamless = false) {
    const Time back = trial_->cluster.now();
    if (seamless) trial_->check_seamless(node, back + Trial::grace);
    trial_->check_bystanders("punctual", trial_->zones_on(node), back + Trial::grace);
    trial_->check_recovery("recovery", back);
    return trial_->finish();
  }

  std::uint64_t seed_;
  bool narrated_;
  random_federation::Dice dice_{seed_ * 0x9E3779B97F4A7C15};
  Port port_ = Port::draw(dice_);
  std::optional<Trial> trial_;
};

const std::map<std::string, Outcome (Troubles::*)()>& by_name() {
  static const std::map<std::string, Outcome (Troubles::*)()> all{
      {"calm", &Troubles::calm},         {"burst", &Troubles::burst},
      {"hot-zone", &Troubles::hot_zone}, {"late-feeds", &Troubles::late_feeds},
      {"far", &Troubles::far},           {"slow-syncs", &Troubles::slow_syncs},
      {"pause", &Troubles::pause},       {"kill", &Troubles::kill},
      {"pauses", &Troubles::pauses},     {"starve", &Troubles::starve},
      {"cut", &Troubles::cut},           {"one-way", &Troubles::one_way},
      {"delay", &Troubles::delay},       {"slow-disk", &Troubles::slow_disk},
      {"restart", &Troubles::restart},   {"blackout", &Troubles::blackout}};
  return all;
}

}  // namespace

std::vector<std::string> troubles() {
  std::vector<std::string> names;
  for (const auto& [name, run] : by_name()) names.push_back(name);
  return names;
}

Outcome run_load(const std::string& trouble, std::uint64_t seed, bool narrated) {
  try {
    return (Troubles{seed, narrated}.*by_name().at(trouble))();
  } catch (const std::exception& error) {
    return {.failures = {{"exception", error.what()}}};
  }
}

}  // namespace tw::simulation
