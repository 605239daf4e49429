#include "change/room.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <numeric>

#include "folder/files.hpp"
#include "os/boot.hpp"
#include "storage/disk.hpp"

namespace tw::change {
namespace {

constexpr std::uint64_t mebibyte = std::uint64_t{1} << 20U;
/// A new log, and its incident log, take this before they hold anything.
constexpr std::uint64_t bytes_per_copy = 3 * mebibyte;
/// The keepers' standings and the verdict.
constexpr std::uint64_t bytes_for_votes = mebibyte;

constexpr const char* room_prefix = "room-";
constexpr const char* advice = "Make room there, or first let readers take what waits for them";

std::string room_name(std::uint64_t change) { return fmt::format("{}{:x}-", room_prefix, change); }
std::string room_name(std::uint64_t change, std::size_t stage) {
  return room_name(change) + std::to_string(stage);
}

std::vector<std::filesystem::path> room_files(const std::filesystem::path& folder, std::string_view prefix) {
  std::vector<std::filesystem::path> files;
  std::error_code has_none;
  for (const auto& entry :
       std::filesystem::directory_iterator{folder / folder::offered_directory, has_none}) {
    if (entry.path().filename().string().starts_with(prefix)) files.push_back(entry);
  }
  return files;
}

void remove_room_files(const std::filesystem::path& folder, std::string_view prefix) {
  const std::vector<std::filesystem::path> files = room_files(folder, prefix);
  for (const std::filesystem::path& file : files) std::filesystem::remove(file);
  // Some file systems give the space back only then.
  if (!files.empty()) storage::open_disk(folder / folder::offered_directory)->sync_names();
}

}  // namespace

void hold_room(const std::filesystem::path& folder, std::uint64_t change,
               std::span<const std::uint64_t> bytes, std::uint64_t kept_free) {
  release_room(folder, change);
  storage::make_directory(folder / folder::offered_directory);
  const auto disk = storage::open_disk(folder / folder::offered_directory);
  const std::uint64_t needed = std::reduce(bytes.begin(), bytes.end(), kept_free);
  const std::uint64_t free_bytes = disk->free_bytes();
  if (needed > free_bytes) {
    throw Error("the change needs about {} MiB on its disk, which has {} MiB free. {}", needed / mebibyte + 1,
                free_bytes / mebibyte, advice);
  }
  try {
    for (std::size_t stage = 0; stage < bytes.size(); ++stage)
      disk->open(room_name(change, stage), storage::Access::create, storage::Caching::cached)
          ->reserve(bytes[stage]);
  } catch (const Error& error) {
    release_room(folder, change);
    throw Error("it cannot set {} MiB aside for the change: {}. {}", needed / mebibyte + 1, error.what(),
                advice);
  }
}

void release_room(const std::filesystem::path& folder, std::uint64_t change, RoomFor stage) {
  remove_room_files(folder, room_name(change, static_cast<std::size_t>(stage)));
}

void release_room(const std::filesystem::path& folder, std::uint64_t change) {
  remove_room_files(folder, room_name(change));
}

void release_all_room(const std::filesystem::path& folder) { remove_room_files(folder, room_prefix); }

DiskRoom measure_room(const std::filesystem::path& folder) {
  struct stat status {};
  if (::stat(folder.c_str(), &status) != 0) return {};
  DiskRoom room{fmt::format("{} {}", os::kernels_boot_id(), status.st_dev),
                std::filesystem::space(folder).available};
  for (const std::filesystem::path& file : room_files(folder, room_prefix)) {
    if (::stat(file.c_str(), &status) == 0) room.held_bytes += status.st_size;
  }
  return room;
}

std::map<std::string, RoomNeeded> room_needed(const Plan& after, const PackSizes& sizes,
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

  std::map<std::string, RoomNeeded> needed;
  for (const NodeRoom& each : nodes) {
    const NodeId node = after.cluster.find(each.node);
    if (node == none) continue;
    const bool is_keeper = std::ranges::count(keepers, each.node) > 0;
    const std::uint64_t logs = parts[node] + parts[node] / 4 + copies[node] * bytes_per_copy;
    // A keeper unpacks its own part where the whole pack was.
    needed[each.node] = {each.export_bytes + bytes_for_votes,
                         is_keeper ? all_parts + whole_pack : parts[node],
                         is_keeper ? logs : logs + parts[node]};
  }
  return needed;
}

std::vector<std::string> find_lack_of_room(const std::map<std::string, RoomNeeded>& needed,
                                           std::span<const NodeRoom> nodes) {
  struct Demand {
    std::vector<std::string_view> nodes;
    std::uint64_t needed = 0;
    std::uint64_t free_bytes = 0;
    std::uint64_t held_bytes = 0;
  };
  std::map<std::string_view, Demand> disks;
  for (const NodeRoom& each : nodes) {
    const auto its = needed.find(each.node);
    if (its == needed.end() || each.room.disk.empty()) continue;
    Demand& demand = disks[each.room.disk];
    demand.nodes.push_back(each.node);
    demand.needed += std::reduce(its->second.begin(), its->second.end());
    demand.free_bytes = std::max(demand.free_bytes, each.room.free_bytes);
    demand.held_bytes += each.room.held_bytes;
  }
  std::vector<std::string> obstacles;
  for (const auto& [disk, demand] : disks) {
    const std::uint64_t room = demand.free_bytes + demand.held_bytes;
    if (demand.needed <= room) continue;
    obstacles.push_back(
        fmt::format("the change needs about {} MiB on the disk of {}, which has {} MiB free. {}",
                    demand.needed / mebibyte + 1, fmt::join(demand.nodes, ", "), room / mebibyte, advice));
  }
  return obstacles;
}

}  // namespace tw::change
