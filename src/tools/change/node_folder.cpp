#include "change/node_folder.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "base/random.hpp"
#include "change/carried_modules.hpp"
#include "folder/directory_turn.hpp"
#include "folder/incident_logs.hpp"
#include "history/batch.hpp"
#include "shard/incidents/incident_store.hpp"
#include "storage/file_shelf.hpp"
#include "storage/waiter.hpp"

namespace tw::change {
namespace {

namespace fs = std::filesystem;

constexpr const char* staging_directory = "generation-next";

void sync_names(const fs::path& directory) { storage::open_disk(directory)->sync_names(); }

void remove_durably(const fs::path& path) {
  if (fs::remove_all(path) > 0) sync_names(path.parent_path());
}

/// The plans, the list of modules and the logs. Whatever else is there is not ours to move.
void move_contents(const fs::path& from, const fs::path& to) {
  for (const std::string& name : storage::open_disk(from)->list()) {
    if (name.starts_with("shard-") || name == folder::plan_file || name == folder::node_plan_file ||
        name == folder::nodes_file || name == folder::module_list_file)
      fs::rename(from / name, to / name);
  }
  sync_names(to);
  sync_names(from);
}

void copy_file(const fs::path& from, const fs::path& to, const char* name) {
  folder::write_file(to / name, folder::read_file(from / name));
}

/// Of the nodes that have moved, since other hosts' files may still have their former addresses.
std::vector<StatedAddress> carry_addresses(const folder::FolderView& before, const Cluster& after) {
  const KnownNodes known = before.load_nodes();
  if (known.addresses.empty()) return {};
  const Cluster earlier = with_nodes(before.load_plan().cluster, known.list);
  std::vector<StatedAddress> carried;
  for (NodeId node = 0; node < after.nodes.size(); ++node) {
    const NodeSpec& next = after.nodes[node];
    const StatedAddress* stated = known.address_of(earlier.find(next.name));
    if (stated == nullptr || stated->address.host != next.host || stated->address.port != next.port) continue;
    carried.emplace_back(*stated).node = node;
  }
  return carried;
}

/// Makes the whole of the new folder in a place of its own. The last file says that it is whole.
void stage(const fs::path& pack, const Manifest& manifest, const std::string& node, const fs::path& staging,
           const std::optional<folder::DataFolder>& before, BootMarks* marks) {
  remove_durably(staging);
  folder::Kit kit = folder::read_kit(pack, node);
  if (before) kit.known.addresses = carry_addresses(*before, kit.part.cluster);
  storage::make_directory(staging);
  folder::DataFolder::create_replacement(staging, kit, manifest.after);
  const folder::FolderView staged{staging};
  for (const ShardSpec& shard : kit.part.shards) {
    const std::uint64_t owner = folder::seed_of(manifest.after, shard.id);
    Seed seed = folder::load<Seed>(pack / seed_file(shard.id), owner);
    storage::Waiter waiter;
    if (carried_pieces_before(seed) > 0) {
      const auto pages = storage::open_log(folder::incident_log_path(staged, shard.id),
                                           shard::incident_log_options(shard.retention, waiter.wake()));
      plant(*pages, folder::load<WrappedPieces>(pack / pieces_file(shard.id), owner));
      waiter.until_synced(*pages);
    }
    const auto log = storage::open_log(staging / folder::log_directory(shard.id), {.wake = waiter.wake()});
    plant(*log, std::move(seed));
    if (marks != nullptr) found_copy(*log, staged.copy_of(shard), shard.copies.size(), manifest.after.change);
    waiter.until_synced(*log);
    if (marks != nullptr) replication::Marker{&(*marks)[shard.id], *log}.begin();
  }
  sync_names(staging);
  folder::store(staging / manifest_file, manifest.after, 0);
}

bool is_staged(const fs::path& staging, const Manifest& manifest) {
  return fs::exists(staging / manifest_file) &&
         folder::load<folder::Identity>(staging / manifest_file, 0) == manifest.after;
}

/// It stays frozen there, so that it can be read and never run.
void archive(const fs::path& folder, const fs::path& earlier) {
  storage::make_directory(earlier);
  copy_file(folder, earlier, folder::frozen_file);
  move_contents(folder, earlier);
  copy_file(folder, earlier, folder::label_file);
}

void require_unmoved(const folder::DataFolder& held, const Manifest& manifest, const Frozen* exported) {
  const std::string path = held.path().string();
  if (held.identity() != manifest.before) {
    throw Error(
        "this change is from generation {} of federation {}, and {} holds another: generation {} of {}",
        manifest.before.generation, manifest.before.text(), path, held.identity().generation,
        held.identity().text());
  }
  if (exported == nullptr) {
    freeze(held);
  } else if (!fs::exists(held.path() / folder::frozen_file) || freeze(held).token != exported->token) {
    throw Error("{} may have run since it was exported. Export every node again, and combine those", path);
  }
}

/// A time that has certainly come. A quiet shard's own log may be ten seconds behind it.
Time latest_seal(const folder::FolderView& folder, const std::vector<ShardSpec>& shards) {
  Time latest = Time::min();
  for (const ShardSpec& shard : shards) {
    try {
      storage::LogReader log = folder.read_log(shard.id);
      if (log.last() < log.first()) continue;
      log.seek(log.last());
      if (const std::optional<storage::Entry> entry = log.next()) {
        ByteView batch = *entry->payload;
        latest = std::max(latest, history::take_header(batch).sealed);
      }
    } catch (const std::exception&) {
      continue;  // Reading that shard reports it.
    }
  }
  return latest;
}

/// What has been due for under a second is merely on its way, and a stop would see it handled.
void drop_work_in_hand(SavedShard& saved, Time read_after) {
  const auto in_hand_at = [](Time now) {
    return [now](const auto& event) {
      return event.tag.time <= now && event.tag.time > now - std::chrono::seconds{1};
    };
  };
  const auto in_hand = in_hand_at(std::max(saved.tables.stop_made, read_after));
  for (history::Snapshot& federate : saved.federates) {
    for (history::InputSnapshot& input : federate.inputs) std::erase_if(input.queue, in_hand);
    std::erase_if(federate.actions, in_hand);
    if (federate.open_tag && in_hand(*federate.open_tag)) federate.open_tag.reset();
  }
  // A quiet shard may not have logged yet that these were confirmed.
  const auto just_sent = in_hand_at(saved.tables.stop_made);
  for (auto& messages : saved.unacknowledged) std::erase_if(messages, just_sent);
  std::erase_if(saved.owed, [&](const Owed& owed) { return just_sent(owed.message); });
}

}  // namespace

void require_owner(const fs::path& folder) {
  struct stat label {};
  if (::stat((folder / folder::label_file).c_str(), &label) != 0 || label.st_uid == ::geteuid()) return;
  throw Error(
      "{0} belongs to user {1}, whose node could not read what this user writes. Run it with `sudo -u "
      "'#{1}'`",
      folder.string(), label.st_uid);
}

void require_room_for_archive(const folder::FolderView& folder) {
  const fs::path archive = folder::earlier_generation(folder.path(), folder.identity().generation);
  if (fs::exists(archive) && !fs::exists(folder.path() / folder::frozen_file)) {
    throw Error(
        "{} is left from another change, as when a backup is copied over a folder. Move it away first",
        archive.string());
  }
}

Frozen freeze(const folder::DataFolder& folder) {
  const fs::path file = folder.path() / folder::frozen_file;
  if (!fs::exists(file)) folder::store(file, random_number(), 0);
  return {folder.node_name(), folder::load<std::uint64_t>(file, 0)};
}

bool thaw(const fs::path& folder) {
  const storage::Descriptor lock = folder::take_turn_in(folder);
  const folder::FolderView view{folder};
  if (!fs::exists(folder / folder::frozen_file)) return false;
  const std::uint32_t generation = view.identity().generation;
  if (fs::exists(folder::earlier_generation(folder, generation)) ||
      fs::canonical(folder).filename() == folder::earlier_generation({}, generation))
    throw Error("{} is past the point of no return. Install the change again to finish it", folder.string());
  remove_durably(folder / staging_directory);
  remove_durably(folder / folder::frozen_file);
  remove_durably(folder / folder::changing_file);
  return true;
}

Export read_folder(const folder::FolderView& folder, const OldCode& code, CodeStore* kept, bool running) {
  Export saved{folder.identity(), {folder.node_name()}};
  saved.nodes = folder.load_nodes().list;
  const std::unique_ptr<Shelf> shelf = storage::open_shelf(folder.path());
  const std::vector<ShardSpec> shards = folder.load_node_plan().shards;
  const Time read_after = running ? latest_seal(folder, shards) : Time{};
  std::optional<StartedCode> started;
  if (kept != nullptr) kept = &started.emplace(folder, *kept);
  for (const ShardSpec& shard : shards) {
    if (shard.id == 0) saved.plan = folder::read_file(folder.path() / folder::plan_file);
    const auto read = [&]() -> SavedShard {
      try {
        storage::LogReader log = folder.read_log(shard.id);
        SavedShard copy = running ? foresee_shard(shard, std::move(log), *shelf)
                                  : read_shard(shard, std::move(log), code, *shelf, kept);
        if (started && !running) started->bind_sinks(shard, copy);
        if (running) drop_work_in_hand(copy, read_after);
        add_evidence(copy, folder.node(), folder.copy_of(shard), folder.read_log(shard.id));
        return copy;
      } catch (const Error& error) {
        return {.id = shard.id, .trouble = error.what()};
      }
    };
    SavedShard& copy = saved.shards.emplace_back(read());
    // A running node may trim what is being read.
    for (int tries_left = 3; running && !copy.trouble.empty() && tries_left > 0; --tries_left) copy = read();
  }
  export_modules(folder, saved);
  saved.room = measure_room(folder.path());
  return saved;
}

// The old label stays until the new one replaces it, and so does the file that keeps the node from starting.
Installed install(const fs::path& pack, const fs::path& folder, const std::string& node, BootMarks* marks) {
  const auto manifest = folder::load<Manifest>(pack / manifest_file, manifest_seed);
  const auto found = std::ranges::find(manifest.exported, node, &Frozen::node);
  const Frozen* exported = found == manifest.exported.end() ? nullptr : &*found;
  const bool stays = std::ranges::count(manifest.nodes, node) > 0;
  const fs::path staging = folder / staging_directory;
  const fs::path earlier = folder::earlier_generation(folder, manifest.before.generation);
  const auto finish = [&](Installed outcome) {
    remove_durably(folder / folder::frozen_file);
    remove_durably(staging);
    return outcome;
  };

  require_owner(folder);
  const bool labelled = folder::is_data_folder(folder);
  if (!labelled && !stays && exported == nullptr) throw Error("this change has no node named \"{}\"", node);
  if (!labelled && stays && exported != nullptr) {
    throw Error(
        "{} is not the folder that {} was exported from. If that is lost, use `tagwarden init --replace`",
        folder.string(), node);
  }
  storage::make_directory(folder);
  const storage::Descriptor lock = folder::take_turn_in(folder);
  if (!labelled && !stays) return finish(Installed::retired);
  std::optional<folder::DataFolder> held;
  if (labelled) {
    held.emplace(folder, folder::Expected{.node_name = node, .may_be_frozen = true});
    // A later change may have frozen it again, if this one has nothing left to clear away.
    if (held->identity() == manifest.after)
      return is_staged(staging, manifest) ? finish(Installed::now) : Installed::already;
    require_unmoved(*held, manifest, exported);
  }

  if (stays && !is_staged(staging, manifest)) {
    const bool moved_in =
        (!labelled || folder::is_data_folder(earlier)) &&
        std::ranges::any_of(storage::open_disk(folder)->list(),
                            [](const std::string& name) { return name.starts_with("shard-"); });
    if (moved_in)
      throw Error("{} holds logs that are not this change's. Finish the change that put them there",
                  folder.string());
    stage(pack, manifest, node, staging, held, marks);
  }
  if (labelled && !folder::is_data_folder(earlier)) archive(folder, earlier);
  if (labelled && fs::exists(pack / folder::end_file)) copy_file(pack, earlier, folder::end_file);
  if (!stays) {
    remove_durably(folder / folder::label_file);
    return finish(Installed::retired);
  }
  install_modules(pack, node, folder);
  move_contents(staging, folder);
  copy_file(staging, folder, folder::label_file);
  return finish(Installed::now);
}

}  // namespace tw::change
