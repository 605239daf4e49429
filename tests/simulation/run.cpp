#include "simulation/run.hpp"

#include "simulation/client.hpp"
#include "simulation/edges.hpp"
#include "simulation/endless.hpp"
#include "simulation/history_checks.hpp"
#include "simulation/hold_check.hpp"
#include "simulation/incident_check.hpp"
#include "simulation/lost_nodes.hpp"
#include "simulation/node_edits.hpp"
#include "simulation/operator.hpp"
#include "simulation/room_check.hpp"
#include "simulation/stop_check.hpp"
#include "simulation/stop_patience.hpp"
#include "simulation/upgrader.hpp"
#include "simulation/wiretap.hpp"

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;

class Run {
 public:
  Run(std::uint64_t seed, Detail detail, Disks disks, Applies applies)
      : detail_(detail), world_(seed, detail.story), upgrader_(world_, seed) {
    chronicle_.syncs_lie = disks == Disks::lying;
    world_.tampers = applies == Applies::tampered;
    // The other seeds lose and reorder whole frames, which asks more of the protocols above.
    if (seed % 3 == 0) world_.cluster.use_packets();
    if (detail.story) fmt::print("{}", describe(world_.scenario));
  }

  Outcome run() {
    make_trouble();
    const bool stopped = recover();
    faults_.check_halts();
    check(stopped);
    world_.count("simulated milliseconds", (world_.now() + 100ms) / 1ms);
    if (const std::optional<sim::Wires>& wires = world_.cluster.wires) {
      world_.count("packets: sent", wires->tally.packets);
      world_.count("packets: sent over the stream", wires->tally.by_stream);
      world_.count("packets: connections given up", wires->tally.given_up);
    }
    return std::move(world_.outcome);
  }

 private:
  void pass(Duration duration) {
    world_.cluster.run_for(duration);
    if (!std::exchange(world_.cluster.happenings.unattended_stops, {}).empty() && !stopping_)
      faults_.exit_and_start();
    const std::vector<sim::Happenings::Entry>& takeovers = world_.cluster.happenings.takeovers;
    for (; told_ < takeovers.size(); ++told_) {
      const sim::Happenings::Entry& takeover = takeovers[told_];
      world_.say("(since {}, node {} serves shard {})", to_text(takeover.time), takeover.node,
                 takeover.shard);
    }
    if (world_.verbose && world_.now() / 1s != (world_.now() - duration) / 1s) tell_progress();
    for (NodeId node = 0; node < world_.nodes(); ++node)
      most_shelved_ = std::max(most_shelved_, world_.cluster.host(node).shelf.portions());
  }

  void tell_progress() {
    std::string text;
    for (const auto& [id, tag] : world_.devices.furthest)
      text += fmt::format(", f{} at {}", id, to_text(tag));
    world_.say("({} entries written{})", chronicle_.entries_written(), text);
  }

  void make_trouble() {
    random_federation::Dice& dice = world_.dice;
    // A busy federation gets fewer bursts, so that seeds cost about the same. A few go on for longer.
    const std::uint64_t scale = dice.one_in(16) ? 4 : 1;
    // Few federations have a bulk shard that feeds another, so those have more long outages.
    const bool bulk_sender = std::ranges::any_of(
        world_.shards(), [](const ShardSpec& shard) { return !shard.realtime && !shard.outbound.empty(); });
    bool long_outage = dice.one_in(bulk_sender ? 3 : 20) || world_.scenario.cramped;
    // Likewise for a federate that can time out a sender that one machine can keep away.
    bool long_absence = world_.nodes() > 2 && dice.one_in(has_edge(world_.cluster.plan()) ? 1 : 12);
    pass(dice.pick({0ms, 3ms, 120ms, 120ms, 120ms, 200ms}));
    std::uint64_t amid_applies = 0;  // Entries, which must not crowd the other faults out.
    for (std::uint64_t burst = 0;
         burst < 8 * scale && chronicle_.entries_written() - amid_applies < 800 * scale; ++burst) {
      if (dice.one_in(16)) faults_.stop_and_restart();
      // Faults come close together, so that they land in the middle of elections and recoveries.
      for (std::uint32_t left = 1 + dice.below(5); left > 0; --left) {
        const std::size_t applies = world_.diary.applies.size();
        const std::uint64_t entries = chronicle_.entries_written();
        faults_.inject();
        if (world_.diary.applies.size() > applies) amid_applies += chronicle_.entries_written() - entries;
        pass(dice.pick({0us, 200us, 500us, 1000us, 3000us, 10000us, 50000us}));
      }
      pass(dice.pick({0ms, 10ms, 60ms, 60ms, 150ms, 300ms, 700ms}));
      if (std::exchange(long_outage, false)) {
        faults_.long_outage();
        if (world_.scenario.cramped) count_fences();
      }
      if (std::exchange(long_absence, false)) faults_.long_absence();
      if (!dice.one_in(4)) faults_.mend_all();
      if (dice.one_in(2)) tend(world_);
      pass(dice.pick({1ms, 5ms, 30ms, 80ms, 150ms, 300ms}));
    }
  }

  void count_fences() {
    for (const ShardSpec& shard : world_.shards()) {
      const std::optional<NodeId> leader = world_.cluster.leader_of(shard.id);
      const auto status = leader ? status_of(world_, shard.id, *leader) : std::nullopt;
      if (status && status->hold == protocol::Hold::quota)
        world_.count(shard.realtime ? "reached: a shard with deadlines at its fence"
                                    : "reached: a bulk shard at its fence");
    }
  }

  bool await(const char* goal, const std::function<bool()>& reached) {
    for (const Time limit = world_.now() + patience; !reached(); pass(20ms)) {
      if (world_.now() > limit) return give_up(goal);
    }
    return true;
  }

  bool give_up(const char* goal) {
    world_.outcome.fail("liveness", "{} within {} of the last fault:{}", goal, to_text(patience),
                        survey(world_));
    return false;
  }

  /// Returns whether the federation got well and then stopped.
  bool recover() {
    world_.say("the faults end");
    world_.troubled = false;
    faults_.mend_all();
    std::vector<Index> committed(world_.shards().size());
    const auto clients_satisfied = [&] {
      return std::ranges::all_of(
          clients_, [&](const auto& client) { return client->satisfied(committed[client->shard()]); });
    };
    if (!await("not every shard was healthy", [&] { return faults_.answer_refusals(), tend(world_); }))
      return false;
    StopPatience rings{world_};
    const auto served = [&] {
      world_.swamped =
          world_.scenario.cramped && rings.lasts() ? rings.held_up_for(patience / 2) : std::set<ShardId>{};
      return tend(world_), clients_satisfied();
    };
    if (!await("not every client was served", served)) return false;
    if (!await("not every shard had the level", [&] { return tend(world_), upgrader_.has_spread(); }))
      return false;

    stopping_ = true;
    world_.cluster.attend_stops();
    StopPatience stop_patience{world_};
    const Stop made = stop(world_, [&] {
      // A copy whose replay met the failing code quarantines the federate whenever it comes to lead.
      if (!world_.devices.have_thrown.empty()) tend(world_);
      pass(10ms);
      return stop_patience.lasts();
    });
    if (!made.complete) return give_up("the federation did not stop");
    for (const ShardSpec& shard : world_.shards()) committed[shard.id] = chronicle_.last_safe(shard.id);
    return await("not every subscriber had everything", clients_satisfied);
  }

  void check(bool stopped) {
    const std::vector<History> histories = chronicle_.histories();
    if (detail_.history) print_histories(world_, histories);
    check_histories(world_, histories, stopped);
    check_stops(world_, histories, stopped);
    wiretap_.check(histories);
    upgrader_.check(histories);
    for (const auto& client : clients_) client->check(histories[client->shard()]);
    if (stopped) check_room(world_, faults_);
    for (const ShardSpec& shard : world_.shards()) {
      check_holds(world_, faults_, shortages_, shard, histories[shard.id]);
      if (stopped) check_incidents(world_, faults_, shard, histories[shard.id]);
      for (const WorkerAddress copy : shard.copies) {
        sim::Host& host = world_.cluster.host(copy.node);
        world_.count("disks: found damaged and refilled", host.volumes().at(shard.id).repairs);
        if (const storage::Log* log = host.log(shard.id))
          world_.count("log: entries trimmed", log->first() - 1);
      }
    }
    world_.count("reached: seeds with a backlog on the shelf", most_shelved_ > 0 ? 1 : 0);
  }

  Detail detail_;
  World world_;
  Upgrader upgrader_;
  Chronicle chronicle_{world_};
  Wiretap wiretap_{world_};
  Faults faults_{world_};
  Shortages shortages_{world_, wiretap_};
  std::vector<std::unique_ptr<Client>> clients_ = make_clients(world_);
  bool stopping_ = false;
  std::size_t told_ = 0;
  std::size_t most_shelved_ = 0;
};

}  // namespace

Outcome run_seed(std::uint64_t seed, Detail detail, Disks disks, Applies applies) {
  try {
    if (seed >= first_seed_with_node_edits) return run_with_node_edits(seed, detail);
    if (seed >= first_seed_with_spares) return run_with_lost_nodes(seed, detail);
    if (seed % 100 == 50 && disks != Disks::lying) return run_endless(seed);
    return Run{seed, detail, disks, applies}.run();
  } catch (const std::exception& error) {
    return {.failures = {{"exception", error.what()}}};
  }
}

}  // namespace tw::simulation
