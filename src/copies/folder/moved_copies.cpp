// The parts of a data folder that change when a copy moves.

#include "folder/files.hpp"
#include "folder/incident_logs.hpp"
#include "model/node_map.hpp"
#include "storage/followed_folders.hpp"

namespace tw::folder {
namespace {

void remove_logs(const FolderView& folder, ShardId shard) {
  std::error_code failure;
  for (const std::filesystem::path& path : {folder.log_path(shard), incident_log_path(folder, shard)}) {
    std::filesystem::remove_all(storage::present_path(path), failure);
    if (failure) throw Error("cannot delete {}: {}", path.string(), failure.message());
  }
  storage::open_disk(folder.path())->sync_names();
}

Label label_without(const FolderView& folder, ShardId shard) {
  auto label = load<Label>(folder.path() / label_file, 0);
  if (label.identity != folder.identity() || label.node != folder.node())
    throw Error("{} is no longer this node's folder", folder.path().string());
  std::erase(label.shards, shard);
  std::erase_if(label.guests, [shard](const Guest& guest) { return guest.shard == shard; });
  return label;
}

/// A log that cannot be read is left to whoever needs it.
Places places_in(const FolderView& folder, ShardId shard) {
  try {
    return folder.read_log(shard).ballot().places;
  } catch (const std::runtime_error&) {
    return {};
  }
}

}  // namespace

std::uint32_t FolderView::copy_of(const ShardSpec& planned) const {
  const auto guest = std::ranges::find(guests_, planned.id, &Guest::shard);
  if (guest != guests_.end()) return guest->copy;
  return std::ranges::find(planned.copies, node_, &WorkerAddress::node) - planned.copies.begin();
}

void DataFolder::take_copy(const ShardSpec& planned, std::uint32_t copy) const {
  Label label = label_without(*this, planned.id);
  remove_logs(*this, planned.id);  // A crash may have left those of an earlier copy.
  label.shards.insert(std::ranges::lower_bound(label.shards, planned.id), planned.id);
  if (planned.copies.at(copy).node != node()) label.guests.push_back({planned.id, copy});
  store(path() / label_file, label, 0);
}

void DataFolder::give_up_copy(ShardId shard) const {
  store(path() / label_file, label_without(*this, shard), 0);
  remove_logs(*this, shard);
}

void FolderView::leave_out_former_copies(std::vector<FolderView>& folders) {
  std::map<ShardId, Places> moved;
  for (const FolderView& folder : folders) {
    for (const Guest& guest : folder.guests_) moved[guest.shard];
  }
  const auto has_moved_shard = [&](ShardId shard) { return moved.contains(shard); };
  for (const FolderView& folder : folders) {
    for (const ShardId shard : folder.shard_ids_) {
      if (has_moved_shard(shard)) moved[shard] = later_of(moved[shard], places_in(folder, shard));
    }
  }
  for (FolderView& folder : folders) {
    if (std::ranges::none_of(folder.shard_ids_, has_moved_shard)) continue;
    for (const ShardSpec& shard : folder.load_node_plan().shards) {
      if (!has_moved_shard(shard.id)) continue;
      const std::uint32_t copy = folder.copy_of(shard);
      const Places& places = moved[shard.id];
      if (places.at(copy).start != 0 && holder_of(shard.copies, places, copy).node != folder.node_)
        std::erase(folder.shard_ids_, shard.id);
    }
  }
}

}  // namespace tw::folder
