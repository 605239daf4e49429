#include "change/room.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <map>
#include <numeric>

#include "os/boot.hpp"

namespace tw::change {
namespace {

constexpr std::uint64_t mebibyte = std::uint64_t{1} << 20U;
/// A new log, and its incident log, take this before they hold anything.
constexpr std::uint64_t bytes_per_copy = 3 * mebibyte;

}  // namespace

DiskRoom measure_room(const std::filesystem::path& folder) {
  struct stat status {};
  if (::stat(folder.c_str(), &status) != 0) return {};
  return {fmt::format("{} {}", os::kernels_boot_id(), status.st_dev),
          std::filesystem::space(folder).available};
}

std::vector<std::string> find_lack_of_room(const Plan& after, const PackSizes& sizes,
                                           std::span<const NodeRoom> nodes,
                                           std::span<const std::string> keepers) {
  std::vector<std::uint64_t> parts(after.cluster.nodes.size(), sizes.common);
  std::vector<std::uint64_t> copies(parts.size());
  for (const ShardSpec& shard : after.shards) {
    for (const WorkerAddress copy : shard.copies) {
      parts[copy.node] += sizes.shards.at(shard.id);
      ++copies[copy.node];
    }
  }
  const std::uint64_t all_parts = std::reduce(parts.begin(), parts.end());
  const std::uint64_t whole_pack = std::reduce(sizes.shards.begin(), sizes.shards.end(), sizes.common);

  struct Demand {
    std::vector<std::string_view> nodes;
    std::uint64_t needed = 0;
    std::uint64_t free_bytes = 0;
  };
  std::map<std::string_view, Demand> disks;
  for (const NodeRoom& each : nodes) {
    const NodeId node = after.cluster.find(each.node);
    if (node == none || each.room.disk.empty()) continue;
    const auto keeper = std::ranges::find(keepers, each.node);
    const std::uint64_t offered = keeper != keepers.end() ? all_parts : parts[node];
    const std::uint64_t unpacked = keeper == keepers.begin() ? whole_pack : parts[node];
    const std::uint64_t logs = parts[node] + parts[node] / 4 + copies[node] * bytes_per_copy;
    Demand& demand = disks[each.room.disk];
    demand.nodes.push_back(each.node);
    demand.needed += each.export_bytes + offered + unpacked + logs;
    demand.free_bytes = std::max(demand.free_bytes, each.room.free_bytes);
  }
  std::vector<std::string> obstacles;
  for (const auto& [disk, demand] : disks) {
    if (demand.needed <= demand.free_bytes) continue;
    obstacles.push_back(fmt::format(
        "the change needs about {} MiB on the disk of {}, which has {} MiB free. Make room there, or first "
        "let "
        "readers take what waits for them",
        demand.needed / mebibyte + 1, fmt::join(demand.nodes, ", "), demand.free_bytes / mebibyte));
  }
  return obstacles;
}

}  // namespace tw::change
