#include "simulation/absence.hpp"

#include "simulation/operator.hpp"

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;

/// Well past the second maxwait that follows a recovery, and the time that a record may take.
constexpr Duration long_hold = 1s;

std::optional<protocol::ShardStatus> leaders_status(World& world, ShardId shard) {
  const std::optional<NodeId> leader = world.cluster.leader_of(shard);
  std::optional<protocol::ShardStatus> status = leader ? status_of(world, shard, *leader) : std::nullopt;
  return status && status->serving ? status : std::nullopt;
}

/// No more is missing than one machine can keep away, and nothing is stopped or in quarantine.
bool only_the_machine_is_missing(World& world) {
  return std::ranges::all_of(world.shards(), [&](const ShardSpec& shard) {
    const auto status = leaders_status(world, shard.id);
    if (!status) return shard.pinned || shard.copies.size() < 3;
    return status->quarantined.empty() && !status->stop && status->hold != protocol::Hold::quota;
  });
}

bool is_on_record(World& world, ShardId shard, NodeId leader, std::uint32_t federate) {
  storage::Log& log = *world.cluster.host(leader).log(shard);
  const Time since = world.local_time(leader) - 2 * long_hold;
  for (Index index = log.last(); index >= log.first(); --index) {
    std::optional<storage::Entry> entry = log.read(index);
    ByteView records = entry ? ByteView{*entry->payload} : ByteView{};
    // With a short replay window the record may be gone already.
    if (!entry || entry->thin) return true;
    if (history::take_header(records).sealed < since) return false;
    bool found = false;
    history::scan_records(records, [&](const history::Holding& holding) {
      for (const history::Hold& hold : holding.holds) found |= hold.overrun.federate == federate;
    });
    if (found) return true;
  }
  return log.first() > 1;
}

}  // namespace

void check_absence(World& world) {
  const bool must_decide = only_the_machine_is_missing(world);
  world.count(must_decide ? "absences: no shard waits under the restart rule" : "absences: others");
  for (const ShardSpec& shard : world.shards()) {
    if (!leaders_status(world, shard.id)) continue;
    const NodeId leader = world.cluster.leader_of(shard.id).value();
    for (std::uint32_t federate = 0; federate < shard.federates.size(); ++federate) {
      const auto reply = world.cluster.ask(shard.id, leader, protocol::Explain{federate}, 30ms);
      const auto* told = reply ? std::get_if<protocol::Explanation>(&*reply) : nullptr;
      if (told == nullptr || told->federate.quarantine || told->shard.stop) continue;
      const protocol::FederateStatus& seen = told->federate;
      // A federate that is working through late messages holds none of them.
      if (!seen.holds_event || seen.awaited_count == 0 ||
          told->shard.now <= later_by(seen.event.time, later_by(seen.maxwait, long_hold)))
        continue;
      world.count("absences: federates that were held");
      if (must_decide) {
        world.outcome.fail("P3 absence", "at {}, {} still holds {} for {}", to_text(world.now()), seen.name,
                           to_text(seen.event), seen.awaited.front().source);
      } else if (!is_on_record(world, shard.id, leader, federate)) {
        world.outcome.fail("P3 record", "at {}, {} still holds {}, and its log does not say so",
                           to_text(world.now()), seen.name, to_text(seen.event));
      }
    }
  }
}

}  // namespace tw::simulation
