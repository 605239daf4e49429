#include "simulation/faults.hpp"

#include "simulation/absence.hpp"
#include "simulation/operator.hpp"

namespace tw::simulation {

using namespace std::chrono_literals;

std::vector<Faults::Kind> Faults::all_kinds() {
  return {
      {"kill", [](Faults& f, NodeId node) { f.kill(node); }},
      {"kill and restart", [](Faults& f, NodeId node) { f.kill(node), f.start(node); }},
      {"power loss", [](Faults& f, NodeId node) { f.lose_power(node); }},
      {"power loss and restart", [](Faults& f, NodeId node) { f.lose_power(node), f.start(node); }},
      {"power loss everywhere", [](Faults& f, NodeId /*node*/) { f.lose_power_everywhere(); }},
      {"apply in calm", [](Faults& f, NodeId /*node*/) { f.deploy({}); }},
      {"apply amid faults", [](Faults& f, NodeId /*node*/) { f.deploy({}, [&f] { f.inject(); }); }},
      {"killed apply", [](Faults& f, NodeId /*node*/) { f.deploy({.dies = true}); }},
      {"killed apply amid faults",
       [](Faults& f, NodeId /*node*/) { f.deploy({.dies = true}, [&f] { f.inject(); }); }},
      {"apply and a power loss everywhere",
       [](Faults& f, NodeId /*node*/) {
         // Slow disks leave work that has left and is on none of them.
         for (NodeId node = 0; node < f.world_.nodes(); ++node) f.host(node).slowest_sync = 200ms;
         f.deploy({.dies_deciding = true});
         f.world_.cluster.run_for(f.world_.dice.pick({0ms, 20ms, 40ms, 400ms}));
         f.lose_power_everywhere();
       }},
      {"slow modules",
       [](Faults& f, NodeId node) {
         f.host(node).modules.load_time = f.world_.dice.pick({20ms, 150ms});
       }},
      {"mend", [](Faults& f, NodeId /*node*/) { mend_at_random(f.world_); }},
      {"rolling restart",
       [](Faults& f, NodeId last) {
         const NodeId end = f.world_.dice.one_in(2) ? f.world_.nodes() : last + 1;
         for (NodeId node = 0; node < end; ++node) {
           f.leave(node);
           f.start(node);
           f.world_.cluster.run_for(f.world_.dice.pick({5ms, 30ms, 100ms}));
         }
       }},
      {"empty disk", [](Faults& f, NodeId node) { f.lose_power(node), f.disks_.wipe(node), f.start(node); }},
      {"old disk",
       [](Faults& f, NodeId node) { f.lose_power(node), f.disks_.put_back(node), f.start(node); }},
      {"old disk under a boot mark",
       [](Faults& f, NodeId node) { f.kill(node), f.disks_.put_back(node), f.start(node); }},
      {"kill everywhere, and one stays dead",
       [](Faults& f, NodeId dead) {
         for (NodeId node = 0; node < f.world_.nodes(); ++node) f.kill(node);
         for (NodeId node = 0; node < f.world_.nodes(); ++node) {
           if (node != dead) f.start(node);
         }
         f.world_.cluster.run_for(f.world_.dice.pick({40ms, 100ms, 700ms}));
       }},
      {"vouch", [](Faults& f, NodeId node) { f.lose_power(node), f.disks_.vouch(node), f.start(node); }},
      {"orderly exit", [](Faults& f, NodeId node) { f.leave(node); }},
      {"pause", [](Faults& f, NodeId node) { f.pause(node); }},
      {"short pause",
       [](Faults& f, NodeId node) {
         f.pause(node);
         f.world_.cluster.run_for(f.world_.cluster.timeline.between(1ms, 40ms));
         f.resume(node);
       }},
      {"crowding",
       [](Faults& f, NodeId node) {
         f.host(node).post_to_all([](shard::Worker& each) { each.set_crowded(true); });
         f.inject();
         f.world_.cluster.run_for(f.world_.dice.pick({10ms, 100ms, 500ms}));
         f.host(node).post_to_all([](shard::Worker& each) { each.set_crowded(false); });
       }},
      {"one-way cut", [](Faults& f, NodeId node) { f.world_.cluster.fabric.cut(node, f.any_node()); }},
      {"deafness",
       [](Faults& f, NodeId node) {
         for (NodeId peer = 0; peer < f.world_.nodes(); ++peer) f.world_.cluster.fabric.cut(peer, node);
       }},
      {"isolation", [](Faults& f, NodeId node) { f.world_.cluster.isolate(node); }},
      {"reconnection", [](Faults& f, NodeId node) { f.world_.cluster.reconnect(node); }},
      {"foul network",
       [](Faults& f, NodeId /*node*/) { f.world_.cluster.fabric.weather = f.foul_weather(); }},
      {"foul link",
       [](Faults& f, NodeId node) {
         const NodeId peer = f.any_node();
         f.world_.cluster.fabric.set_weather(node, peer, f.foul_weather());
       }},
      {"slow disk",
       [](Faults& f, NodeId node) {
         f.host(node).slowest_sync = f.world_.dice.pick({5ms, 30ms, 200ms});
       }},
      {"full disk",
       [](Faults& f, NodeId node) {
         Time& from = f.alibis_[node].may_hand_over_from;
         from = std::min(from, f.world_.now());
         f.on_disks(node, [&](ShardId shard, storage::SimDisk& disk) {
           f.host(node).volumes().at(shard).incidents.set_capacity(0);
           f.filled_.emplace(node, shard);
           disk.set_capacity(
               f.world_.dice.pick<std::uint64_t>({0, disk.used_bytes(), disk.used_bytes() + 500}));
         });
       }},
      {"failing sync",
       [](Faults& f, NodeId node) {
         f.on_disks(node, [&](ShardId shard, storage::SimDisk& disk) {
           f.failing_syncs_.emplace(node, shard);
           disk.fail_syncs(true);
         });
       }},
      {"damaged record",
       [](Faults& f, NodeId node) {
         f.on_disks(node, [&](ShardId shard, storage::SimDisk&) { f.disks_.damage(node, shard); });
       }},
      {"clock step",
       [](Faults& f, NodeId node) {
         f.set_clock(node, f.world_.dice.pick({-200ms, -30ms, -4ms, 4ms, 30ms, 200ms}));
       }},
      {"long clock step",
       [](Faults& f, NodeId node) {
         f.set_clock(node, f.world_.dice.pick({-7000ms, -1500ms, 1500ms, 7000ms}));
       }},
      {"start with a wrong clock",
       [](Faults& f, NodeId node) {
         f.kill(node), f.set_clock(node, f.world_.dice.pick({-7000ms, -1500ms, 1500ms, 7000ms})),
             f.start(node);
       }},
      {"step of every clock",
       [](Faults& f, NodeId /*node*/) {
         const Duration step = f.world_.dice.pick({-1000ms, 1000ms, 6000ms});
         for (NodeId node = 0; node < f.world_.nodes(); ++node) f.set_clock(node, f.skews_[node] + step);
       }},
      {"abandoned stop", [](Faults& f, NodeId /*node*/) { abandon_stop(f.world_); }},
      {"failing code",
       [](Faults& f, NodeId /*node*/) {
         f.world_.devices.failing.insert(f.world_.dice.below(f.world_.cluster.plan().placements.size()));
       }},
  };
}

Faults::Faults(World& world) : world_(world), disks_(world), alibis_(world.nodes()) {
  const std::size_t rarity = world.dice.pick({1U, 2U, 4U});
  while (kinds_.empty()) {
    std::ranges::copy_if(all_kinds(), std::back_inserter(kinds_),
                         [&](Kind) { return world.dice.one_in(rarity); });
  }
  const Duration skew = world.dice.pick({0us, 2500us});
  for (NodeId node = 0; node < world.nodes(); ++node) {
    set_clock(node, skews_.emplace_back(world.cluster.timeline.between(-skew, skew)));
    alibis_[node].clock.set(world.now(), alibis_[node].offset = skews_[node]);
    host(node).on_time_read = [this, node] { note_time_of(node); };
    host(node).log_options = world.scenario.log_options;
    for (auto& [shard, volume] : host(node).volumes()) volume.disk.set_capacity(world.scenario.disk_capacity);
  }
  world.cluster.options.snapshot_interval = world.scenario.snapshot_interval;
  world.cluster.options.fence_lead = world.scenario.fence_lead;
  mend_network();
  world.cluster.start_all();
}

void Faults::inject() {
  if (first_fault_ == forever && world_.dice.one_in(5)) {
    world_.cluster.run_for(250ms);
    first_fault_ = world_.now();
    const Duration fastest = host(0).fastest_sync;
    world_.say("every disk stalls, and then the power fails");
    for (NodeId node = 0; node < world_.nodes(); ++node)
      host(node).fastest_sync = host(node).slowest_sync = 200ms;
    world_.cluster.run_for(40ms);
    for (NodeId node = 0; node < world_.nodes(); ++node) host(node).fastest_sync = fastest;
    lose_power_everywhere();
    return mend_all();
  }
  first_fault_ = std::min(first_fault_, world_.now());
  disks_.review();
  NodeId node = any_node();
  if (world_.dice.one_in(2))
    node = world_.cluster.leader_of(world_.dice.below(world_.shards().size())).value_or(node);
  if (world_.dice.one_in(4)) disks_.back_up(any_node());
  if (world_.dice.one_in(5)) return world_.dice.one_in(3) ? mend_network() : mend(node);
  const Kind& kind = kinds_[world_.dice.below(kinds_.size())];
  world_.say("{}: node {}", kind.name, node);
  world_.count(std::string{"faults: "} + kind.name);
  kind.apply(*this, node);
}

void Faults::on_disks(NodeId node, const std::function<void(ShardId, storage::SimDisk&)>& harm) {
  const bool all = world_.dice.one_in(2);
  for (auto& [shard, volume] : host(node).volumes()) {
    if (all || world_.dice.one_in(2)) harm(shard, volume.disk);
  }
}

constexpr std::string_view unwitnessed = "no other disk knows the run";

void Faults::answer_refusals() {
  const std::vector<sim::Happenings::Entry>& warnings = world_.cluster.happenings.warnings;
  for (; warnings_checked_ < warnings.size(); ++warnings_checked_) {
    const auto& [time, node, shard, text] = warnings[warnings_checked_];
    if (!text.starts_with(unwitnessed)) continue;
    once_refused_.emplace(node, shard);
    if (!disks_.explains_doubt(node, shard))
      world_.outcome.fail("halt", "at {}, shard {} halted on node {}: {}", to_text(time), shard, node, text);
  }
  for (const auto& [node, shard] : once_refused_) {
    const auto status = status_of(world_, shard, node);
    if (!status || status->role != "halted" || !status->detail.starts_with(unwitnessed)) continue;
    world_.say("node {} is restarted, since its log of shard {} is refused", node, shard);
    world_.count("disks: refused");
    lose_power(node);
    disks_.answer_refusal(node, shard);
    start(node);
  }
}

void Faults::check_halts() {
  const std::vector<sim::Happenings::Entry>& halts = world_.cluster.happenings.halts;
  for (; halts_checked_ < halts.size(); ++halts_checked_) {
    const auto& [time, node, shard, reason] = halts[halts_checked_];
    world_.say("at {}, shard {} halted on node {}: {}", to_text(time), shard, node, reason);
    const auto mentions = [&text = reason](std::string_view word) {
      return text.find(word) != std::string::npos;
    };
    if (failing_syncs_.contains({node, shard}) && mentions("cannot sync")) {
      world_.count("halts: for a failed sync");
    } else if (disks_.was_damaged(node, shard) && mentions("damaged")) {
      world_.count("halts: for damage");
    } else if (disks_.explains_doubt(node, shard) && mentions(unwitnessed)) {
      world_.count("disks: unwitnessed, and refilled");
      disks_.note_refill(node, shard);
    } else {
      world_.outcome.fail("halt", "at {}, shard {} halted on node {}: {}", to_text(time), shard, node,
                          reason);
    }
  }
}

void Faults::start(NodeId node) {
  if (host(node).running()) return;
  try {
    world_.cluster.start(node);
  } catch (const Error& error) {
    world_.say("node {} cannot start: {}", node, error.what());
    const bool explained =
        std::ranges::any_of(failing_syncs_, [node](auto disk) { return disk.first == node; });
    if (!explained) world_.outcome.fail("halt", "node {} cannot start: {}", node, error.what());
  }
}

void Faults::kill(NodeId node) {
  if (host(node).running()) world_.cluster.kill(node);
}

void Faults::lose_power(NodeId node) {
  check_halts();
  world_.cluster.lose_power(node);
  std::erase_if(failing_syncs_, [node](auto disk) { return disk.first == node; });
}

void Faults::lose_power_everywhere() {
  for (NodeId node = 0; node < world_.nodes(); ++node) lose_power(node);
  for (NodeId node = 0; node < world_.nodes(); ++node) {
    if (!world_.dice.one_in(4)) start(node);
  }
}

void Faults::deploy(ApplyPlan plan, const std::function<void()>& meanwhile) {
  constexpr std::size_t most_applies = 4;  // Each takes seconds.
  if (world_.diary.applies.size() >= most_applies) return;
  apply_at_random(world_, plan, meanwhile);
}

void Faults::leave(NodeId node) {
  Time& from = alibis_[node].may_hand_over_from;
  from = std::min(from, world_.now());
  host(node).post_to_all([](shard::Worker& worker) { worker.retire(); });
  const Time limit = world_.now() + 200ms;
  do {
    world_.cluster.run_for(500us);
  } while (!host(node).retired() && world_.now() < limit);
  kill(node);
}

void Faults::pause(NodeId node) {
  if (!host(node).paused()) alibis_[node].paused_at = world_.now();
  host(node).pause();
}

void Faults::resume(NodeId node) {
  if (!host(node).paused()) return;
  alibis_[node].freezes.push_back({world_.now(), alibis_[node].clock.highest_reading_by(world_.now()),
                                   world_.now() - alibis_[node].paused_at});
  host(node).resume();
}

void Faults::set_clock(NodeId node, Duration offset) {
  host(node).clock_offset = offset;
  a_clock_stepped_ |= offset != skews_[node];
  earliest_clock_ = std::min(earliest_clock_, offset);
  latest_clock_ = std::max(latest_clock_, offset);
}

void Faults::note_time_of(NodeId node) {
  const Duration offset = host(node).time_offset();
  Alibis& alibis = alibis_[node];
  // Or a node could earn itself an alibi by leaping.
  if (!a_clock_stepped_ && offset != skews_[node])
    world_.outcome.fail("clock", "node {} left its host's time, though no clock was ever stepped", node);
  // A time that is slewing changes at every turn.
  if (offset <= alibis.offset && offset > alibis.offset - 50us) return;
  if (offset > latest_clock_ + 1us || offset < earliest_clock_ - 1us)
    world_.outcome.fail("clock", "the time of node {} is off by {}, as no clock ever was", node,
                        to_text(offset));
  const Time latest = alibis.clock.highest_reading_by(world_.now());
  alibis.clock.set(world_.now(), offset);
  const Duration step = offset - std::exchange(alibis.offset, offset);
  if (step <= Duration{}) return;
  // A thread that is asleep learns of it only when it wakes.
  alibis.freezes.push_back({world_.now(), std::max(latest, host(node).all_awake_by() + offset), step});
}

sim::Weather Faults::foul_weather() {
  random_federation::Dice& dice = world_.dice;
  return {.delay = dice.pick({100us, 1000us, 8000us}),
          .jitter = dice.pick({0ms, 2ms, 20ms}),
          .loss = dice.pick({0.0, 0.02, 0.3}),
          .duplication = dice.pick({0.0, 0.1}),
          .reordering = dice.pick({0.0, 0.02, 0.2})};
}

void Faults::mend_network() {
  world_.say("the network heals");
  world_.cluster.heal();
  world_.cluster.fabric.clear_local_weather();
  world_.cluster.fabric.weather = world_.scenario.fair_weather;
}

void Faults::mend(NodeId node) {
  world_.say("mend node {}", node);
  // After a failed sync the page cache cannot be trusted, so the machine is rebooted.
  if (std::ranges::any_of(failing_syncs_, [node](auto disk) { return disk.first == node; })) lose_power(node);
  for (auto& [shard, volume] : host(node).volumes()) {
    volume.disk.set_capacity(world_.scenario.disk_capacity);
    volume.incidents.set_capacity(storage::SimDisk::unlimited);
  }
  host(node).slowest_sync = 500us;
  set_clock(node, skews_[node]);
  resume(node);
  start(node);
}

void Faults::mend_all() {
  mend_network();
  world_.devices.failing.clear();
  for (NodeId node = 0; node < world_.nodes(); ++node) mend(node);
}

void Faults::long_outage() {
  first_fault_ = std::min(first_fault_, world_.now());
  mend_all();
  const ShardSpec& sender = world_.shards()[world_.dice.below(world_.shards().size())];
  // Most nodes hold a copy of every shard, so losing nodes would seldom leave a sender running alone.
  if (!sender.outbound.empty() && !world_.dice.one_in(4)) {
    world_.cluster.out_of_reach = sender.outbound[world_.dice.below(sender.outbound.size())].to;
    world_.say("shard {} is out of reach for long", *world_.cluster.out_of_reach);
    world_.count("faults: long outage of a receiver");
  } else {
    const NodeId node = any_node();
    world_.say("node {} is down for long", node);
    world_.count("faults: long outage of a node");
    kill(node);
  }
  world_.cluster.run_for(world_.dice.pick({1500ms, 1500ms, 4000ms, 12000ms}) +
                         (world_.scenario.cramped ? 4s : 0s));
  world_.cluster.out_of_reach.reset();
}

void Faults::long_absence() {
  first_fault_ = std::min(first_fault_, world_.now());
  mend_all();
  // Long enough to settle. Slow disks then leave work to be lost.
  world_.cluster.run_for(400ms);
  disks_.review();
  for (NodeId node = 0; node < world_.nodes(); ++node)
    host(node).slowest_sync = world_.dice.pick({500us, 30000us});
  world_.cluster.run_for(world_.cluster.timeline.between(0ms, 60ms));
  NodeId absent = any_node();
  for (const ShardSpec& shard : world_.shards()) {
    if ((shard.pinned || shard.copies.size() < 3) && !shard.outbound.empty() && world_.dice.one_in(2))
      absent = shard.copies[0].node;
  }
  const bool vouched = !world_.dice.one_in(3);
  world_.say("power loss everywhere, and node {} stays away", absent);
  world_.count("faults: long absence after a power loss");
  for (NodeId node = 0; node < world_.nodes(); ++node) lose_power(node);
  for (NodeId node = 0; node < world_.nodes(); ++node) {
    if (node == absent) continue;
    if (vouched) disks_.vouch(node);
    mend(node);
  }
  world_.cluster.run_for(3s);
  check_absence(world_);
}

void Faults::stop_and_restart() {
  first_fault_ = std::min(first_fault_, world_.now());
  random_federation::Dice& dice = world_.dice;
  const Time limit = world_.now() + dice.pick({0ms, 50ms, 300ms, 300ms, 300ms, 300ms});
  const bool disturbed = dice.one_in(2);
  const auto meanwhile = [&] {
    if (disturbed && dice.one_in(5)) inject();
    world_.cluster.run_for(10ms);
    return world_.now() < limit;
  };
  const Stop made = stop(world_, meanwhile, {.has_rival = dice.one_in(3), .suspends = !dice.one_in(5)});
  world_.count(made.complete ? "stops: complete" : made.recorded ? "stops: suspended" : "stops: unrecorded");
  const bool some_survive = dice.one_in(3);
  world_.count("stops: with nodes that miss the exit", some_survive ? 1 : 0);
  for (NodeId node = 0; node < world_.nodes(); ++node) {
    if (!some_survive || dice.one_in(2)) dice.one_in(2) ? kill(node) : lose_power(node);
  }
  // Longer than any clock is wrong by.
  world_.cluster.run_until(std::max(world_.now(), made.tag.value_or(Tag{}).time) + 250ms);
  shard::ReplicaOptions& options = world_.cluster.options;
  world_.cluster.run_for(dice.pick({0ms, 0ms, 200ms, 1500ms}));
  options.resume_at = dice.one_in(2) ? std::optional{world_.now() + 50ms} : std::nullopt;
  for (std::uint32_t early = dice.pick({0U, 0U, 1U, 3U}); early > 0; --early) {
    mend(any_node());
    world_.cluster.run_for(dice.pick({20ms, 200ms, 700ms}));
  }
  mend_all();
}

void Faults::exit_and_start() {
  world_.say("a node sees the stop through, and all are started again");
  world_.count("stops: whose exit was left to a node");
  for (NodeId node = 0; node < world_.nodes(); ++node) kill(node);
  mend_all();
}

}  // namespace tw::simulation
