#include "change/change.hpp"

#include <random>
#include <set>

#include "change/carried_modules.hpp"
#include "change/pending.hpp"
#include "change/read_folders.hpp"
#include "change/successor.hpp"
#include "folder/directory_turn.hpp"
#include "storage/file_shelf.hpp"
#include "storage/fresh_mount.hpp"

namespace tw::change {
namespace {

namespace fs = std::filesystem;

/// In the folder that holds the nodes' folders. No node's name has a dot.
constexpr const char* local_pack = "change.pack";

Cluster new_cluster(const Options& options, Cluster stored) {
  if (!options.cluster.empty()) return config::read_cluster(options.cluster);
  stored = stored.without_retired();
  if (options.nodes && *options.nodes != stored.nodes.size()) {
    const std::uint32_t threads = stored.nodes.front().threads;
    stored.nodes = config::local_cluster(*options.nodes).nodes;
    for (NodeSpec& node : stored.nodes) node.threads = threads;
  }
  stored.copies = options.copies.value_or(stored.copies);
  for (NodeSpec& node : stored.nodes) node.threads = options.threads.value_or(node.threads);
  return stored;
}

void require_every_node(const Cluster& cluster, const std::vector<Export>& exports, const Options& options) {
  std::set<std::string_view> absent;
  for (const NodeSpec& node : cluster.nodes) absent.insert(node.name);
  for (const Export& each : exports) {
    if (each.identity != exports.front().identity) {
      throw Error("{} and {} are not of the same federation and generation", exports.front().folder.node,
                  each.folder.node);
    }
    if (absent.erase(each.folder.node) == 0) throw Error("node {} is there twice", each.folder.node);
  }
  for (const std::string& name : options.without) {
    if (absent.erase(name) == 0) throw Error("--without: {} is not a node that is missing", name);
  }
  for (const NodeSpec& node : cluster.nodes) {
    if (node.retired) absent.erase(node.name);
  }
  if (!absent.empty()) {
    throw Error("the data of node {0} is missing. If it is lost for good, say --without {0}",
                *absent.begin());
  }
}

/// Gives the plan that is ending, and its file, the nodes that were added, since its records name them.
void add_nodes(Plan& plan, Bytes& file, const folder::Identity& identity, const NodeList& list) {
  if (list.version == 0) return;
  plan = with_nodes_in_force(std::move(plan), list);
  file = folder::pack_bytes(to_bytes(plan), identity.plan_fingerprint);
}

void add_records(Export& saved, const folder::FolderView& folder, const Progress& progress) {
  saved.records = read_records(folder, progress);
  saved.left_behind = read_left_behind(folder, saved.records, progress);
}

std::vector<std::uint64_t> incident_quotas(const Plan& plan) {
  std::vector<std::uint64_t> quotas(plan.shards.size());
  for (const ShardSpec& shard : plan.shards) quotas[shard.id] = shard.retention.incident_quota_bytes;
  return quotas;
}

/// Any one copy may have been away when its generation ended. A majority has all that was committed.
bool has_majorities(const Plan& plan, const std::vector<SavedRecords>& copies) {
  std::vector<std::size_t> counts(plan.shards.size());
  for (const SavedRecords& copy : copies) counts.at(copy.shard) += copy.last > 0 ? 1 : 0;
  return std::ranges::all_of(
      plan.shards, [&](const ShardSpec& shard) { return counts[shard.id] > shard.copies.size() / 2; });
}

std::vector<GenerationRecords> take_left_behind(std::vector<Export>& exports) {
  std::map<std::uint32_t, GenerationRecords> by_number;
  for (Export& each : exports) {
    for (EarlierRecords& earlier : std::exchange(each.left_behind, {})) {
      GenerationRecords& records =
          by_number
              .try_emplace(earlier.identity.generation,
                           GenerationRecords{earlier.identity, std::move(earlier.plan)})
              .first->second;
      if (records.identity == earlier.identity)
        std::ranges::move(earlier.copies, std::back_inserter(records.copies));
    }
  }
  std::vector<GenerationRecords> generations;
  for (auto& [number, records] : by_number) {
    const auto plan = folder::unpack<Plan>(records.plan, records.identity.plan_fingerprint,
                                           fmt::format("the plan of generation {}", number));
    records.has_all_copies = has_majorities(plan, records.copies);
    records.incident_quotas = incident_quotas(plan);
    generations.push_back(std::move(records));
  }
  return generations;
}

std::vector<WrappedPieces> take_records(std::vector<Export>& exports, const Plan& before, Bytes plan_before,
                                        const Plan& after) {
  std::vector<GenerationRecords> generations = take_left_behind(exports);
  GenerationRecords& ending =
      generations.emplace_back(GenerationRecords{exports.front().identity, std::move(plan_before)});
  ending.incident_quotas = incident_quotas(before);
  for (Export& each : exports) {
    ending.has_all_copies &= each.records.size() == each.shards.size();
    std::ranges::move(std::exchange(each.records, {}), std::back_inserter(ending.copies));
  }
  return carry_records(std::move(generations), after);
}

std::string carrying(const Plan& before, const Plan& after) {
  return fmt::format("carrying {} federates over to {} shards", before.placements.size(),
                     after.shards.size());
}

/// With what its pack needs.
struct CarriedWithCode : Carried {
  folder::Modules code;
};

CarriedWithCode carry_exports(const Plan& before, std::vector<Export>& exports, const config::Prepared& after,
                              const std::vector<WrappedPieces>& records, const Options& options,
                              From from = From::stop) {
  options.progress(carrying(before, after.plan));
  folder::Modules code = folder::modules_of(after.catalog);
  std::vector<folder::StoredModule> earlier =
      take_modules(exports, before, options.federation, options.progress);
  const auto has_list = [](const Export& each) { return !each.first_modules.empty(); };
  Modules modules{std::ranges::max_element(exports, {}, has_list)->first_modules, code.list.first,
                  [&](CodeId module) {
                    return code.list.digest_of(module) != nullptr ||
                           std::ranges::count(earlier, module, &folder::StoredModule::id) > 0;
                  }};
  for (const Export& each : exports) modules.on_devices[each.folder.node] = each.device_modules;
  std::vector<SavedShard> copies;
  for (Export& each : exports) std::ranges::move(std::exchange(each.shards, {}), std::back_inserter(copies));
  const bool running =
      std::ranges::any_of(copies, [](const SavedShard& copy) { return copy.tables.stop == no_stop_yet; });
  std::vector<Index> carried_pieces(records.size());
  std::ranges::transform(records, carried_pieces.begin(), &WrappedPieces::size);
  CarriedWithCode carried{carry(before, std::move(copies), after.plan, after.catalog, options.drops,
                                *storage::open_shelf(fs::temp_directory_path()), carried_pieces, from,
                                modules)};
  for (folder::StoredModule& module : earlier) {
    if (carried.modules.contains(module.id)) code.add(std::move(module));
  }
  carried.code = std::move(code);
  carried.review.running = running;
  carried.review.stop = std::max(carried.review.stop, Tag{});
  carried.review.generation = exports.front().identity.generation + (carried.review.edits.empty() ? 0 : 1);
  return carried;
}

Manifest write_pack(const fs::path& pack, const folder::Identity& before, const std::vector<Export>& exports,
                    const Plan& plan, const CarriedWithCode& carried,
                    const std::vector<WrappedPieces>& records, const protocol::GenerationEnd& end = {}) {
  const folder::Packer packer{plan, carried.code};
  Manifest manifest{before, before};
  manifest.after.plan_fingerprint = packer.plan_fingerprint();
  ++manifest.after.generation;
  manifest.after.change = std::random_device{}();
  for (const Export& each : exports) manifest.exported.push_back(each.folder);
  for (const NodeSpec& node : plan.cluster.nodes) manifest.nodes.push_back(node.name);
  packer.write(pack);
  for (ShardId shard = 0; shard < carried.seeds.size(); ++shard) {
    folder::store(pack / seed_file(shard), carried.seeds[shard], folder::seed_of(manifest.after, shard));
    folder::store(pack / pieces_file(shard), records[shard], folder::seed_of(manifest.after, shard));
  }
  folder::store(pack / folder::end_file, end, 0);
  folder::store(pack / manifest_file, manifest, manifest_seed);
  return manifest;
}

std::vector<NodeRoom> rooms_of(const std::vector<Export>& exports) {
  std::vector<NodeRoom> rooms;
  rooms.reserve(exports.size());
  for (const Export& each : exports) rooms.push_back({each.folder.node, each.room, to_bytes(each).size()});
  return rooms;
}

PackSizes sizes_of(std::size_t plan_bytes, const CarriedWithCode& carried,
                   const std::vector<WrappedPieces>& records) {
  PackSizes sizes{.common = plan_bytes};
  for (const folder::StoredModule& module : carried.code.code) sizes.common += to_bytes(module.files).size();
  for (ShardId shard = 0; shard < carried.seeds.size(); ++shard) {
    std::uint64_t& bytes = sizes.shards.emplace_back(to_bytes(records.at(shard)).size());
    for (const SeedEntry& entry : carried.seeds[shard]) bytes += entry.batch.size();
  }
  return sizes;
}

/// What a `combine` that was cut short has left may be written over.
void require_room_for_pack(const fs::path& pack) {
  if (!fs::exists(pack)) return;
  if (fs::exists(pack / manifest_file))
    throw Error("{} holds a change already, which some nodes may have installed", pack.string());
  for (const fs::path name : storage::contents_of(pack)) {
    const std::string ending = name.extension();
    if (name != folder::plan_file && name != folder::end_file && name != folder::packed_modules_file &&
        ending != ".part" && ending != ".seed" && ending != ".bequest" && ending != storage::draft_suffix)
      throw Error("the change needs a folder of its own, and {} holds {}", pack.string(), name.string());
  }
}

void discard(const fs::path& pack) {
  if (fs::remove(pack / manifest_file)) storage::open_disk(pack)->sync_names();
  fs::remove_all(pack);
}

void install_all(const fs::path& data, const Progress& progress) {
  const fs::path pack = data / local_pack;
  const auto manifest = folder::load<Manifest>(pack / manifest_file, manifest_seed);
  // Old nodes that leave come last, so that the directory never looks unused.
  std::vector<std::string> nodes = manifest.nodes;
  for (const Frozen& old : manifest.exported) {
    if (std::ranges::count(manifest.nodes, old.node) == 0) nodes.push_back(old.node);
  }
  for (const std::string& node : nodes) {
    const bool retired = install(pack, data / node, node) == Installed::retired;
    progress(fmt::format("{} {}", retired ? "retired" : "installed", node));
  }
  discard(pack);
}

/// The other nodes must no longer count its vote, if it has stopped for an `apply`.
bool cancel_on(const fs::path& path) {
  if (!fs::exists(path / folder::changing_file) || !fs::exists(path / folder::frozen_file)) return thaw(path);
  const Order order = folder::load<PendingChange>(path / folder::changing_file, 0).order;
  const fs::path verdict = path / folder::offered_directory / verdict_name(order);
  if (fs::exists(verdict) && folder::load<Verdict>(verdict, order.id).kind == Verdict::Kind::made)
    throw Error("{} is past the point of no return. Start its node to finish the change", path.string());
  withdraw_from(order, path, folder::FolderView{path}.node_name());
  return thaw(path);
}

/// With its file.
std::pair<Plan, Bytes> ending_plan(const std::vector<Export>& exports) {
  const auto holder = std::ranges::find_if(exports, [](const Export& each) { return !each.plan.empty(); });
  if (holder == exports.end())
    throw Error("the exports of some nodes are missing: none of these has a copy of shard 0");
  Bytes file = holder->plan;
  auto plan =
      folder::unpack<Plan>(file, holder->identity.plan_fingerprint, "the export of " + holder->folder.node);
  const auto version = [](const Export& each) { return each.nodes.version; };
  add_nodes(plan, file, holder->identity, std::ranges::max_element(exports, {}, version)->nodes);
  return {std::move(plan), std::move(file)};
}

/// Returns whether it froze the folders and wrote the pack.
bool prepare_in_place(const fs::path& data, const Options& options, Review& review) {
  const std::vector<folder::FolderView> folders = folder::find_folders({data});
  std::vector<folder::DataFolder> held;
  bool running = false;
  for (const folder::FolderView& view : folders) {
    if (view.path() != data / view.node_name())
      throw Error(
          "{} is the folder of {}; --data takes the folder that holds one for each node, under its name",
          view.path().string(), view.node_name());
    if (!options.dry_run) require_owner(view.path());
    require_room_for_archive(view);
    if (options.dry_run) {
      running = running || folder::is_in_use(view.path());
    } else {
      held.emplace_back(view.path(), folder::Expected{.may_be_frozen = true});
    }
  }
  Plan before = folders.front().load_plan();
  Bytes plan_file = folder::read_file(folders.front().path() / folder::plan_file);
  add_nodes(before, plan_file, folders.front().identity(), folder::latest_node_list(folders));
  options.progress(fmt::format("reading the folders of {} nodes, and planning {}", folders.size(),
                               options.federation.string()));
  std::vector<Export> exports;
  if (!options.old_modules.empty()) exports = read_folders(folders, options.old_modules, running);
  const config::Prepared after =
      prepare_successor(before, options.federation, new_cluster(options, before.cluster_as_given()));
  if (options.old_modules.empty()) exports = read_folders(folders, after.catalog, running);
  require_every_node(before.cluster, exports, options);
  for (std::size_t node = 0; node < folders.size() && !options.dry_run; ++node)
    add_records(exports[node], folders[node], options.progress);
  const std::vector<WrappedPieces> records = take_records(exports, before, std::move(plan_file), after.plan);
  const protocol::GenerationEnd end{.logs = end_of(exports).logs};
  CarriedWithCode carried = carry_exports(before, exports, after, records, options);
  review = std::move(carried.review);
  if (options.dry_run || carried.seeds.empty()) return false;

  for (std::size_t node = 0; node < folders.size(); ++node) exports[node].folder = freeze(held[node]);
  discard(data / local_pack);
  write_pack(data / local_pack, exports.front().identity, exports, after.plan, carried, records, end);
  return true;
}

}  // namespace

protocol::GenerationEnd end_of(const std::vector<Export>& exports) {
  // A copy that could not be read lists no session.
  const auto rank = [](const SavedShard& copy) {
    return std::tuple{copy.term, copy.last, copy.trouble.empty()};
  };
  std::map<ShardId, const SavedShard*> furthest;
  for (const Export& each : exports) {
    for (const SavedShard& copy : each.shards) {
      const SavedShard*& kept = furthest[copy.id];
      if (kept == nullptr || rank(*kept) < rank(copy)) kept = &copy;
    }
  }
  protocol::GenerationEnd end;
  for (const auto& [shard, copy] : furthest) {
    end.logs.push_back({copy->term, copy->last});
    for (const history::Session& session : copy->tables.sessions)
      end.sessions.push_back({session.name, shard, session.saved, session.holder});
  }
  std::ranges::sort(end.sessions, {}, &protocol::GenerationEnd::Session::name);
  return end;
}

Coverage coverage_of(const std::vector<Export>& exports) {
  if (std::ranges::all_of(exports, [](const Export& each) { return each.plan.empty(); }))
    return Coverage::too_few;
  return coverage_of(ending_plan(exports).first, exports);
}

Plan with_nodes_in_force(Plan plan, const NodeList& list) {
  // Those that took the planner's number of threads go on doing so.
  const std::uint32_t chosen =
      plan.auto_threaded.empty() ? auto_threads : plan.cluster.nodes[plan.auto_threaded.front()].threads;
  for (NodeId node = plan.cluster.nodes.size(); const NodeSpec& added : list.added) {
    if (added.threads == chosen) plan.auto_threaded.push_back(node);
    ++node;
  }
  plan.cluster = with_nodes(plan.cluster, list);
  return plan;
}

Review change_in_place(const fs::path& data, const Options& options) {
  const storage::Descriptor lock =
      options.dry_run ? storage::Descriptor{-1} : folder::take_turn_in(data, options.progress);
  if (fs::exists(data / local_pack / manifest_file)) {
    if (options.dry_run)
      throw Error("an earlier change in {} was cut short. Run it again without --dry-run", data.string());
    options.progress("finishing the change that was cut short");
    install_all(data, options.progress);
  }
  Review review;
  review.made = prepare_in_place(data, options, review);
  if (review.made) install_all(data, options.progress);
  return review;
}

std::size_t cancel(const fs::path& path) {
  const auto require_no_pack = [](const fs::path& data) {
    if (fs::exists(data / local_pack / manifest_file))
      throw Error(
          "the change in {} is past the point of no return. Run `tagwarden change` again to finish it",
          data.string());
  };
  if (folder::is_data_folder(path)) {
    require_no_pack(fs::absolute(path / "..").lexically_normal());
    return cancel_on(path) ? 1 : 0;
  }
  const storage::Descriptor lock = folder::take_turn_in(path);
  require_no_pack(path);
  const auto folders = folder::find_folders({path});
  return std::ranges::count_if(folders,
                               [](const folder::FolderView& folder) { return cancel_on(folder.path()); });
}

void export_folder(const fs::path& path, const fs::path& file, const Options& options) {
  const storage::Descriptor lock =
      options.dry_run ? storage::Descriptor{-1} : folder::take_turn_in(path, options.progress);
  std::optional<folder::DataFolder> held;
  if (!options.dry_run) held.emplace(path, folder::Expected{.may_be_frozen = true});
  const folder::FolderView folder{path};
  if (held) require_owner(path);
  require_room_for_archive(folder);
  options.progress(fmt::format("reading the {} shards of {}", folder.shard_ids().size(), folder.node_name()));
  const bool running = !held && folder::is_in_use(path);
  Export saved =
      std::move(options.old_modules.empty() ? read_folders({folder}, abi::Catalog{}, running).front()
                                            : read_folders({folder}, options.old_modules, running).front());
  for (const SavedShard& shard : saved.shards) {
    if (!shard.trouble.empty())
      options.progress(fmt::format("shard {} needs another copy: {}", shard.id, shard.trouble));
  }
  if (held) {
    add_records(saved, folder, options.progress);
    saved.folder = freeze(*held);
  }
  saved.is_current = options.is_current;
  folder::store(file, saved, export_seed);
}

Combined combine(const std::vector<fs::path>& files, const fs::path& pack, const Options& options) {
  if (!options.dry_run) require_room_for_pack(pack);
  std::vector<Export> exports;
  for (const fs::path& file : files) {
    const Export& each = exports.emplace_back(folder::load<Export>(file, export_seed));
    if (!options.dry_run && each.folder.token == 0) throw Error("{} comes from a dry run", file.string());
  }
  const Plan before = ending_plan(exports).first;
  options.progress("planning " + options.federation.string());
  return combine(
      std::move(exports),
      prepare_successor(before, options.federation, new_cluster(options, before.cluster_as_given())), pack,
      options);
}

Combined combine(std::vector<Export> exports, const config::Prepared& after, const fs::path& pack,
                 const Options& options) {
  auto [before, plan_file] = ending_plan(exports);
  require_every_node(before.cluster, exports, options);
  const std::size_t plan_bytes = plan_file.size();  // The new one is about as large.
  const std::vector<NodeRoom> rooms = options.is_applied ? rooms_of(exports) : std::vector<NodeRoom>{};
  const std::vector<WrappedPieces> records = take_records(exports, before, std::move(plan_file), after.plan);
  const protocol::GenerationEnd end{.logs = end_of(exports).logs};
  CarriedWithCode carried =
      carry_exports(before, exports, after, records, options, options.is_applied ? From::apply : From::stop);
  Combined combined{std::move(carried.review)};
  if (options.is_applied && !carried.seeds.empty()) {
    combined.rooms = room_needed(after.plan, sizes_of(plan_bytes, carried, records), rooms, options.keepers);
    combined.review.obstacles = find_lack_of_room(combined.rooms, rooms);
  }
  if (options.dry_run || carried.seeds.empty() || combined.review.refused()) return combined;
  combined.identity =
      write_pack(pack, exports.front().identity, exports, after.plan, carried, records, end).after;
  combined.review.made = true;
  std::ranges::transform(carried.seeds, std::back_inserter(combined.starts), index_after);
  return combined;
}

Combined restore(Backup backup, const fs::path& data, const fs::path& pack, const Options& options) {
  const fs::path& target = pack.empty() ? data : pack;
  const auto require_vacant = [&] {
    if (!options.dry_run && !storage::is_vacant(target))
      throw Error("{} is not empty, and a restore overwrites nothing. Move it away, or name another folder",
                  target.string());
  };
  require_vacant();
  std::vector<Export> exports{std::move(backup.saved)};
  const Plan before = ending_plan(exports).first;
  options.progress("planning " + options.federation.string());
  const config::Prepared after =
      prepare_successor(before, options.federation, new_cluster(options, before.cluster_as_given()));
  exports.front().shards = backup.read_shards(before, after.catalog);
  // Its records begin here, so no earlier generation has left any behind.
  const std::vector<WrappedPieces> records(after.plan.shards.size(),
                                           {history::wrap({.carried_from = 0}, 1, {})});
  CarriedWithCode carried = carry_exports(before, exports, after, records, options, From::backup);
  // Tags keep their origin. With another id, no node, cursor or spool takes it for the original.
  const folder::Identity& original = exports.front().identity;
  folder::Identity fresh = folder::new_identity(original.plan_fingerprint, original.origin_ns);
  fresh.generation = original.generation;
  Combined restored{std::move(carried.review)};
  restored.review.generation = fresh.generation + 1;
  if (options.dry_run || carried.seeds.empty()) return restored;

  storage::make_directory(target);
  const storage::Descriptor lock = folder::take_turn_in(target, options.progress);
  require_vacant();
  restored.identity =
      write_pack(pack.empty() ? data / local_pack : pack, fresh, {}, after.plan, carried, records).after;
  if (pack.empty()) install_all(data, options.progress);
  restored.review.made = true;
  return restored;
}

}  // namespace tw::change
