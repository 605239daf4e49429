#include "simulation/room_check.hpp"

#include "storage/log_reader.hpp"
#include "storage/segment.hpp"

namespace tw::simulation {

std::optional<Held> held_on(storage::SimDisk& disk) {
  try {
    storage::LogReader reader{disk};
    Held held{reader.first()};
    while (const std::optional<storage::Entry> entry = reader.next())
      held.bytes += storage::record_bytes(entry->payload->size());
    return held;
  } catch (const storage::Damaged&) {
    return std::nullopt;
  }
}

void check_room(World& world, const Faults& faults) {
  for (const ShardSpec& shard : world.shards()) {
    for (const WorkerAddress copy : shard.copies) {
      // Damage to an entry that nobody has read since is still there.
      if (faults.disks().was_damaged(copy.node, shard.id)) continue;
      sim::Host& host = world.cluster.host(copy.node);
      storage::SimDisk& disk = host.volumes().at(shard.id).disk;
      // A write that met a full disk has left entries that count only once it has been tried again. And a
      // trim counts before the disk has it.
      const auto is_unsettled = [&] {
        host.log(shard.id)->poll();
        return host.log(shard.id)->disk_full() || held_on(disk).value().first < host.log(shard.id)->first();
      };
      for (int waits = 0; waits < 100 && is_unsettled(); ++waits)
        world.cluster.run_for(std::chrono::milliseconds{10});
      const std::uint64_t counted = host.log(shard.id)->stored_bytes();
      // Entries that were taken back leave their bytes in a segment until it is trimmed.
      const std::uint64_t held = held_on(disk).value().bytes;
      if (counted >= held && counted <= disk.used_bytes()) continue;
      world.outcome.fail("quota", "node {} counts {} bytes of shard {}, and has {} of entries in {} of files",
                         copy.node, counted, shard.id, held, disk.used_bytes());
    }
  }
}

}  // namespace tw::simulation
