#include <algorithm>
#include <set>

#include "folder/files.hpp"
#include "storage/followed_folders.hpp"
#include "storage/state_file.hpp"

namespace tw::folder {
namespace {

namespace fs = std::filesystem;

Label load_label(const fs::path& path) {
  if (!is_data_folder(path)) {
    std::error_code error;
    throw Error("{} is not a node's data folder: {}", path.string(),
                fs::exists(path, error) ? fmt::format("it has no file named {}", label_file)
                : error                 ? error.message()
                                        : "it does not exist");
  }
  return load<Label>(path / label_file, 0);
}

std::vector<fs::path> folders_at(const fs::path& path) {
  if (is_data_folder(path)) return {path};
  std::vector<fs::path> found;
  for (const std::string& name : storage::open_disk(path)->list()) {
    if (is_data_folder(path / name)) found.push_back(path / name);
  }
  if (found.empty()) throw Error("{} is not a node's data folder, and holds none", path.string());
  return found;
}

/// Those that the list of nodes has brought to the node since its part was cut from the plan.
void add_later_shards(const FolderView& folder, std::vector<ShardSpec>& shards) {
  std::set<ShardId> lacking{folder.shard_ids().begin(), folder.shard_ids().end()};
  const KnownNodes known = folder.load_nodes();
  for (const ShardHomes& shard : known.list.shards) {
    if (shard.may_go_to(folder.node())) lacking.insert(shard.shard);
  }
  for (const ShardSpec& shard : shards) lacking.erase(shard.id);
  if (lacking.empty()) return;
  Plan plan = folder.load_plan();
  for (const ShardId shard : lacking) shards.push_back(std::move(plan.shards.at(shard)));
}

/// A node that was retired before a change took no part in it, and its folder may not have been deleted yet.
void leave_out_former_nodes(std::vector<FolderView>& folders) {
  const auto generation = [](const FolderView& folder) { return folder.identity().generation; };
  const FolderView latest = std::ranges::max(folders, {}, generation);
  const auto is_earlier = [&](const FolderView& folder) {
    return folder.identity().id == latest.identity().id && generation(folder) < generation(latest);
  };
  if (std::ranges::none_of(folders, is_earlier)) return;
  const Cluster cluster = latest.load_node_plan().cluster;
  std::erase_if(folders, [&](const FolderView& folder) {
    return is_earlier(folder) && cluster.find(folder.node_name()) == none;
  });
}

void require_same_identity(const FolderView& first, const FolderView& other) {
  if (other.identity().id != first.identity().id)
    throw Error("{} and {} belong to different federations", first.path().string(), other.path().string());
  if (other.identity() != first.identity()) {
    throw Error(
        "{} and {} are from different sides of a change. Finish it with `tagwarden change`, or use "
        "`tagwarden init --replace` for an old disk",
        first.path().string(), other.path().string());
  }
}

}  // namespace

bool is_data_folder(const fs::path& path) {
  std::error_code error;
  return fs::is_regular_file(path / label_file, error);
}

fs::path earlier_generation(const fs::path& folder, std::uint32_t generation) {
  return folder / fmt::format("generation-{}", generation);
}

FolderView::FolderView(const fs::path& path) : path_(path) {
  Label label = load_label(path);
  identity_ = label.identity;
  node_ = label.node;
  node_name_ = std::move(label.node_name);
  shard_ids_ = std::move(label.shards);
  guests_ = std::move(label.guests);
}

Plan FolderView::load_plan() const { return read_plan(path_, identity_.plan_fingerprint); }

NodePlan FolderView::load_node_plan() const {
  auto part = load<NodePlan>(path_ / node_plan_file, seed_of(identity_, node_));
  if (part.legend.ancestries.empty()) part.legend = make_legend(load_plan());  // Format 1.
  if (part.stops.copies.empty()) part.stops = plan_stops(load_plan());         // Before format 3.
  if (!part.spares)
    part.spares =
        spare_shards(part.cluster.nodes.size() > 3 ? load_plan() : Plan{}, node_);  // Before format 4.
  std::vector<ShardSpec> all = std::exchange(part.shards, {});
  std::ranges::move(std::exchange(*part.spares, {}), std::back_inserter(all));
  add_later_shards(*this, all);
  if (std::ranges::any_of(all, lacks_answer_marks)) {
    const Plan plan = load_plan();
    for (ShardSpec& shard : all) {
      for (std::size_t each = 0; each < shard.federates.size(); ++each)
        shard.federates[each].inputs = plan.shards.at(shard.id).federates.at(each).inputs;
    }
  }
  std::ranges::sort(all, {}, &ShardSpec::id);
  for (ShardSpec& shard : all)
    (std::ranges::binary_search(shard_ids_, shard.id) ? part.shards : *part.spares)
        .push_back(std::move(shard));
  return part;
}

KnownNodes FolderView::load_nodes() const {
  if (!fs::exists(storage::present_path(path_ / nodes_file))) return {};
  return load<KnownNodes>(path_ / nodes_file, seed_of(identity_, node_));
}

NodeList latest_node_list(const std::vector<FolderView>& folders) {
  KnownNodes latest;
  for (const FolderView& folder : folders) latest.merge(folder.load_nodes());
  return latest.list;
}

fs::path FolderView::log_path(ShardId shard) const { return path_ / log_directory(shard); }

std::uint64_t FolderView::log_owner(ShardId shard) const {
  Bytes name = to_bytes(identity_.id);
  for (const std::uint32_t part : {identity_.generation, identity_.change, shard}) encode(name, part);
  return storage::checksum(name, 0);
}

storage::LogReader FolderView::read_log(ShardId shard) const {
  if (!std::ranges::binary_search(shard_ids_, shard))
    throw Error("node {} has no copy of shard {}", node_name_, shard);
  storage::LogReader reader{log_path(shard)};
  storage::require_owner(reader.owner(), log_owner(shard), log_path(shard));
  return reader;
}

std::vector<FolderView> find_folders(const std::vector<fs::path>& paths) {
  std::vector<FolderView> folders;
  std::set<fs::path> seen;
  for (const fs::path& path : paths) {
    for (const fs::path& found : folders_at(path)) {
      if (seen.insert(fs::canonical(found)).second) folders.emplace_back(found);
    }
  }
  if (!folders.empty()) leave_out_former_nodes(folders);
  for (const FolderView& folder : folders) require_same_identity(folders.front(), folder);
  std::ranges::stable_sort(folders, {}, &FolderView::node);
  FolderView::leave_out_former_copies(folders);
  return folders;
}

std::vector<std::vector<fs::path>> find_generations(const std::vector<fs::path>& paths) {
  // A node that a change has retired has nothing but its earlier generations.
  std::vector<fs::path> places = paths;
  const std::uint32_t current = find_folders(paths).front().identity().generation;
  for (const fs::path& path : paths) {
    for (const std::string& name : storage::open_disk(path)->list()) places.push_back(path / name);
  }
  std::vector<std::vector<fs::path>> generations(current);
  for (std::uint32_t generation = 0; generation < current; ++generation) {
    for (const fs::path& place : places) {
      if (fs::path kept = earlier_generation(place, generation); is_data_folder(kept))
        generations[generation].push_back(std::move(kept));
    }
  }
  std::erase_if(generations, [](const auto& folders) { return folders.empty(); });
  generations.push_back(paths);
  return generations;
}

}  // namespace tw::folder
