#include "simulation/operator.hpp"

#include "client/stop_tally.hpp"
#include "simulation/releaser.hpp"

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;

std::optional<protocol::ShardStatus> as_status(const std::optional<protocol::Reply>& reply) {
  const auto* status = reply ? std::get_if<protocol::ShardStatus>(&*reply) : nullptr;
  return status == nullptr ? std::nullopt : std::optional{*status};
}

std::optional<protocol::ShardStatus> ask_leader(World& world, ShardId shard,
                                                const protocol::Request& request) {
  const std::optional<NodeId> leader = world.cluster.leader_of(shard);
  auto status = as_status(leader ? world.cluster.ask(shard, *leader, request, 30ms) : std::nullopt);
  return status && status->serving ? status : std::nullopt;
}

class Coordinator {
 public:
  explicit Coordinator(World& world)
      : tally(world.cluster.ticking(), world.cluster.decider(), std::nullopt, 30ms),
        world_(world),
        connected_(world.shards().size()) {}

  void poll() {
    for (ShardId shard = 0; shard < connected_.size() && !tally.outcome(); ++shard) {
      const auto status =
          ask_leader(world_, shard, connected_[shard] ? tally.ask(shard) : protocol::GetStatus{});
      if (status && connected_[shard]) tally.answered(shard, *status);
      if (status && !connected_[shard]) tally.connected(shard, *status);
      if (!status) tally.lost(shard);
      connected_[shard] = status.has_value();
    }
  }

  client::StopTally tally;

 private:
  World& world_;
  std::vector<bool> connected_;
};

}  // namespace

std::optional<protocol::ShardStatus> status_of(World& world, ShardId shard, NodeId node) {
  return as_status(world.cluster.ask(shard, node, protocol::GetStatus{}, 300us));
}

bool tend(World& world) {
  bool healthy = true;
  std::uint64_t oldest =
      std::numeric_limits<std::uint64_t>::max();  // Of the shards' versions of the settings.
  std::uint64_t decided = 0;
  for (const ShardSpec& shard : world.shards()) {
    const auto status = ask_leader(world, shard.id, protocol::GetStatus{});
    tend_releases(world, shard, status);
    if (status) {
      healthy &= status->settings.held_from == forever && status->failing_sinks.empty();
      oldest = std::min(oldest, status->settings.version);
      decided = std::max(decided, status->settings.decided);
    }
    healthy &=
        status && status->current_copies == shard.copies.size() && !status->stop && !status->awaited_decider;
    if (!status || status->quarantined.empty()) continue;
    healthy = false;
    world.say("release {}", shard.federates[status->quarantined[0].federate].name);
    ask_leader(world, shard.id, protocol::Release{status->quarantined[0].federate});
  }
  return healthy && oldest >= decided;
}

Stop stop(World& world, const std::function<bool()>& meanwhile, Coordination how) {
  std::deque<Coordinator> coordinators;
  coordinators.emplace_back(world);
  const client::StopTally& tally = coordinators.front().tally;
  do {
    if (how.has_rival && coordinators.size() == 1 && world.dice.one_in(2)) coordinators.emplace_back(world);
    for (Coordinator& coordinator : coordinators) coordinator.poll();
  } while (!tally.outcome() && meanwhile());
  for (int tries = how.suspends ? 6 : 0; tries > 0 && !tally.outcome(); --tries) {
    coordinators.front().tally.hurry();
    coordinators.front().poll();
  }
  world.say("the stop at {} is {}", to_text(tally.tag().value_or(Tag::never())),
            tally.complete()  ? "complete"
            : tally.outcome() ? "suspended"
                              : "given up");
  return {tally.tag(), tally.complete(), tally.outcome().has_value()};
}

void hold_stop(World& world) {
  const ShardId decider = world.cluster.decider();
  const auto status = ask_leader(world, decider, protocol::GetStatus{});
  if (!status || !status->decided_stop.has_taken_place) return;
  const protocol::DecidedStop& made = status->decided_stop;
  ask_leader(world, decider, protocol::ConcludeStop{made.tag.value(), made.ending, made.number});
}

void abandon_stop(World& world) {
  const ShardId decider = world.cluster.decider();
  const auto before = ask_leader(world, decider, protocol::GetStatus{});
  if (!before) return;
  protocol::StopAt stop{
      {world.now() + world.dice.pick({0ms, 30ms, 400ms, 5000ms})}, world.dice.one_in(2), before->stop_number};
  const auto after = ask_leader(world, decider, stop);
  if (!after || !after->decided_stop.tag || after->decided_stop.number != stop.number) return;
  stop.tag = *after->decided_stop.tag;
  const bool all_hear = world.dice.one_in(2);
  for (const ShardSpec& shard : world.shards()) {
    if (all_hear || world.dice.one_in(2)) ask_leader(world, shard.id, stop);
  }
}

std::string survey(World& world) {
  std::string text;
  for (const ShardSpec& shard : world.shards()) {
    for (const WorkerAddress copy : world.cluster.possible_holders(shard.id)) {
      text += fmt::format("\n    shard {} on node {}: ", shard.id, copy.node);
      const auto status = status_of(world, shard.id, copy.node);
      if (!status) continue;
      const storage::Log& log = *world.cluster.host(copy.node).log(shard.id);
      text +=
          fmt::format("{} in term {}, entries {}..{}, {} committed, {} bytes. {}", status->role, status->term,
                      log.first(), log.last(), status->committed, status->stored_bytes, status->detail);
      if (!status->damage.empty()) text += " Damage: " + status->damage + ".";
      if (status->clock.far_off) text += " Its clock is far off.";
      for (const skew::PeerOffset& peer : status->clock.alarms)
        text += fmt::format(" Node {} is {} ahead.", peer.node, to_text(peer.offset.value));
      if (!status->serving) continue;
      text += fmt::format(" Serving at {}, {} copies current, stop {}{}.", to_text(status->furthest),
                          status->current_copies, to_text(status->stop.value_or(Tag::never())),
                          status->drained ? ", drained" : "");
      text += fmt::format(" Settings {}, held from {}.", status->settings.version,
                          to_text(status->settings.held_from));
      for (const protocol::Wait& wait : status->waits) text += " " + client::describe(wait) + ".";
      for (const history::Quarantine& note : status->quarantined)
        text += " In quarantine: " + note.reason + ".";
    }
  }
  return text;
}

}  // namespace tw::simulation
