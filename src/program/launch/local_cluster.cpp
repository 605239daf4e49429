#include "launch/local_cluster.hpp"

#include <sched.h>

#include <fstream>
#include <set>
#include <thread>

#include "base/text.hpp"
#include "change/compare.hpp"
#include "change/cut_restore.hpp"
#include "change/live_settings.hpp"
#include "change/misfits.hpp"
#include "config/limits.hpp"
#include "config/load.hpp"
#include "config/read_file.hpp"
#include "folder/directory_turn.hpp"
#include "folder/packed_file.hpp"
#include "history/batch.hpp"
#include "node/create.hpp"
#include "node/fit.hpp"
#include "node/host_modules.hpp"
#include "node/migration.hpp"
#include "os/system_clock.hpp"
#include "storage/disk.hpp"
#include "trust/authority.hpp"

namespace tw::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

bool holds_folders(const fs::path& data) {
  return std::ranges::any_of(fs::directory_iterator{data},
                             [](const fs::directory_entry& entry) { return folder::is_data_folder(entry); });
}

/// The nodes take about as long to load as this process took, and they share the processors.
Duration time_to_get_ready(Duration loading, std::size_t nodes) {
  cpu_set_t usable;
  ::sched_getaffinity(0, sizeof usable, &usable);
  const auto count = static_cast<std::int64_t>(nodes);
  const std::int64_t turns = (count - 1) / CPU_COUNT(&usable) + 1;
  return 300ms + 30ms * count + loading * (2 + 2 * turns);
}

/// The file's code is to make the run's first steps, and `apply` loads it again and looks a second ahead.
Duration time_to_apply(Duration loading) { return 2s + 4 * loading; }

/// The nodes of a run that has just been killed hold their folders until their last writes end.
folder::DataFolder await_free(const fs::path& path) {
  const auto deadline = std::chrono::steady_clock::now() + 5s;
  while (true) {
    try {
      return folder::DataFolder{path};
    } catch (const Error&) {
      if (std::chrono::steady_clock::now() > deadline) throw;
    }
    std::this_thread::sleep_for(20ms);
  }
}

/// The last time at which anything was logged. A log that cannot be read is left to its node.
Time end_of_logs(const std::vector<folder::FolderView>& folders) {
  Time end = Time::min();
  std::set<ShardId> read;
  for (const folder::FolderView& folder : folders) {
    for (const ShardId shard : folder.shard_ids()) {
      try {
        if (read.contains(shard)) continue;
        storage::LogReader log = folder.read_log(shard);
        if (log.last() < log.first()) continue;
        log.seek(log.last());
        const std::optional<storage::Entry> last = log.next();
        if (!last) continue;
        ByteView batch = *last->payload;
        end = std::max(end, history::take_header(batch).sealed);
        read.insert(shard);
      } catch (const std::runtime_error&) {
        continue;
      }
    }
  }
  return end;
}

void write_file(const fs::path& path, const std::string& text) {
  folder::write_file(path, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
}

}  // namespace

LocalCluster::LocalCluster(const Options& options) : options_(options) {
  const Duration began = os::wall_time();
  if (!fs::exists(options.federation)) throw Error("there is no file {}", options.federation.string());
  lock();
  change::refuse_cut_restore(options.data);
  is_new_ = !holds_folders(options.data);
  folder::Modules modules;
  if (is_new_) {
    spare_others_files();
    config::Prepared prepared = config::prepare(options.federation, shaped(config::local_cluster(1)));
    plan_ = std::move(prepared.plan);
    modules = folder::modules_of(prepared.catalog);
    remember_file(options.data, meaning_of(std::move(prepared.federation), modules.list));
  } else {
    load_existing(folder::find_folders({options.data}));
  }
  reserve_ports();
  const Duration loading = os::wall_time() - began;
  certify();

  const Duration ready = os::wall_time() + time_to_get_ready(loading, plan_.cluster.nodes.size()) +
                         (edited_file_ ? time_to_apply(loading) : Duration{}) + options.start_in;
  if (is_new_) identity_ = folder::new_identity(folder::fingerprint(plan_, modules.list), ready.count());
  if (!is_new_)
    start_ = std::max<Time>(Time{}, std::chrono::ceil<std::chrono::milliseconds>(ready - origin()));
  for (const std::string& spec : options.faults) faults_.push_back(node::parse_fault(spec, start_, plan_));

  write_file(cluster_file(), config::cluster_file_text(plan_.cluster_as_given().without_retired()));
  fs::remove_all(releases());
  if (!is_new_) return;
  const folder::Packer packer{plan_, modules};
  for (NodeId node = 0; node < plan_.cluster.nodes.size(); ++node) {
    folder::DataFolder::create(folder_of(node), packer.kit_for(node), identity_);
  }
}

void LocalCluster::lock() {
  storage::make_directory(options_.data);
  if (folder::is_data_folder(options_.data)) {
    throw Error("{} is one node's folder; --data takes the folder that holds it", options_.data.string());
  }
  lock_ =
      folder::take_turn_in(options_.data, [](const std::string& line) { fmt::print(stderr, "{}\n", line); });
}

/// Each run replaces the cluster file and deletes the folder of releases and the bookmarks.
void LocalCluster::spare_others_files() const {
  const std::optional<Cluster> last = config::load_cluster(cluster_file()).cluster;
  if (last &&
      config::cluster_file_text(*last) == config::read_file(cluster_file(), config::limits::toml_bytes))
    return;
  for (const fs::path& path : {cluster_file(), releases(), bookmarks()}) {
    if (fs::exists(path))
      throw Error("`tagwarden up` would replace {}. Give --data a folder of its own", path.string());
  }
}

Cluster LocalCluster::shaped(Cluster cluster) const {
  if (options_.nodes && *options_.nodes != cluster.nodes.size()) {
    cluster.nodes = config::local_cluster(*options_.nodes).nodes;
  }
  cluster.hop = options_.hop.value_or(cluster.hop);
  cluster.copies = options_.copies.value_or(cluster.copies);
  for (NodeSpec& node : cluster.nodes) node.threads = options_.threads.value_or(node.threads);
  for (std::size_t node = 0; options_.racks && node < cluster.nodes.size(); ++node)
    cluster.nodes[node].rack = fmt::format("rack{}", node % *options_.racks);
  return cluster;
}

void LocalCluster::load_existing(const std::vector<folder::FolderView>& folders) {
  identity_ = folders.front().identity();
  plan_ = folders.front().load_plan();
  nodes_ = folder::latest_node_list(folders);
  const Cluster current = with_nodes(plan_.cluster, nodes_).without_retired();
  std::vector<std::string> edits;
  for (const change::Edit& edit : change::compare(current, shaped(current))) {
    if (edit.kind == "node added" || edit.kind == "node removed")
      edits.push_back(edit.kind + ": " + edit.name);
  }
  if (!edits.empty()) {
    throw Error("{}\nOr leave --nodes out, and add or retire nodes with `tagwarden apply`.",
                node::describe_misfits(edits, "the cluster"));
  }
  node::require_fit(shaped(current), current);
  if (!options_.follows_change) review_file(folders);
  plan_.cluster = with_nodes(plan_.cluster, nodes_);
  for (NodeId node = 0; node < plan_.cluster.nodes.size(); ++node) {
    if (is_gone(node)) continue;
    if (!folder::is_data_folder(folder_of(node))) {
      throw Error("{} is missing. `tagwarden init --replace {} --name {}` makes an empty one to be refilled",
                  folder_of(node).string(), node::to_ticket(identity_), plan_.cluster.nodes[node].name);
    }
    await_free(folder_of(node));
  }
  // The nodes would make up for this by themselves, but the run's start, stop and faults must move with them.
  const Time now = os::wall_time() - origin();
  ahead_ = std::chrono::ceil<std::chrono::milliseconds>(std::max(end_of_logs(folders), now) - now);
}

void LocalCluster::review_file(const std::vector<folder::FolderView>& folders) {
  const auto load = [&](const Plan* stored) {
    config::LoadedFederation loaded = config::load_federation(options_.federation, plan_.cluster, stored);
    if (!loaded.federation) throw Error("{}", config::describe(loaded.problems));
    return loaded;
  };
  const auto say = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
  const node::Options files{.federation = options_.federation};
  config::LoadedFederation loaded = load(nullptr);
  const folder::Modules modules = folder::modules_of(loaded.catalog);
  const std::uint64_t meaning = meaning_of(std::move(*loaded.federation), modules.list);
  const std::optional<std::uint64_t> last = recall_file(options_.data);
  if (last == meaning && folder::load_module_list(folders.front().path())) return;

  const Plan in_force = change::with_edition(plan_, change::latest_edition(plan_, folders));
  const change::Fit fit = change::fit_of(in_force, std::move(*load(&in_force).federation));
  if (!fit.fixed_misfits.empty())
    throw Error("{}",
                node::describe_misfits(fit.fixed_misfits, options_.federation.string() + " or its module"));
  // With no last run to go by, only a module that the nodes have never had is known not to be stale.
  const auto is_unseen = [&](const module::Declared& declared) {
    return node::find_stored(folders.front().path(), declared).empty();
  };
  if (last ? last != meaning : std::ranges::any_of(node::declared_on_host(files), is_unseen))
    edited_file_ = meaning;
  remember_file(options_.data, edited_file_ ? half_applied : meaning);
  for (const folder::FolderView& view : folders) {
    const folder::DataFolder held = await_free(view.path());
    node::migrate(held, files, say);
    if (edited_file_) folder::give_to_devices(held.path(), modules);
  }
  if (!edited_file_ && !fit.misfits.empty()) {
    say(fmt::format("{} differs from what is in force, and `tagwarden apply` would change that: {}",
                    options_.federation.string(), fit.misfits.front()));
  }
}

/// The ports of the last run if they are free, so that clients that waited find the nodes again.
void LocalCluster::reserve_ports() {
  const Cluster last = config::load_cluster(cluster_file()).cluster.value_or(Cluster{});
  for (NodeSpec& node : plan_.cluster.nodes) {
    if (node.retired) continue;
    const NodeId position = last.find(node.name);
    const NodeSpec before = position != none ? last.nodes[position] : NodeSpec{};
    node.host = "127.0.0.1";
    node.port = ports_.emplace_back(io_, before.port).number();
    node.web_port = ports_.emplace_back(io_, before.web_port).number();
  }
}

void LocalCluster::certify() const {
  std::vector<std::string> names;
  std::ranges::transform(plan_.cluster.nodes, std::back_inserter(names), &NodeSpec::name);
  trust::Authority{trust::keys_beside(cluster_file())}.provide_for(names);
}

void LocalCluster::certify(const std::string& name) const {
  trust::Authority{trust::keys_beside(cluster_file())}.provide_for(std::vector{name});
}

bool LocalCluster::is_gone(NodeId node) const {
  return plan_.cluster.nodes[node].retired && (!folder::is_data_folder(folder_of(node)) ||
                                               folder::FolderView{folder_of(node)}.shard_ids().empty());
}

fs::path LocalCluster::operator_identity() const {
  return trust::identity_file(trust::keys_beside(cluster_file()), trust::first_operator());
}

fs::path LocalCluster::folder_of(NodeId node) const { return options_.data / plan_.cluster.nodes[node].name; }

std::optional<Time> LocalCluster::stop() const {
  return options_.run_for ? std::optional{start_ + *options_.run_for} : std::nullopt;
}

std::vector<std::string> LocalCluster::addresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(plan_.cluster.nodes.size());
  for (const NodeSpec& node : plan_.cluster.without_retired().nodes)
    addresses.push_back(fmt::format("{}:{}", node.host, node.port));
  return addresses;
}

std::vector<std::string> LocalCluster::arguments(NodeId node, const std::string& name) const {
  std::vector<std::string> arguments{"node", fs::absolute(options_.federation), "--name=" + name,
                                     "--data=" + options_.data.string(), "--releases=" + releases().string()};
  if (options_.verify) arguments.push_back("--bookmarks=" + bookmarks().string());
  if (!is_new_) arguments.push_back("--resume-at=" + to_text(start_));
  if (ahead_ > Duration{}) arguments.push_back("--ahead=" + to_text(ahead_));
  if (stop()) arguments.push_back("--stop-at=" + to_text(*stop()));
  for (const CodeId code : options_.stands_in_for) arguments.push_back("--stand-in-for=" + code_name(code));
  if (!options_.realtime) arguments.emplace_back("--no-realtime");
  if (!options_.verbose) arguments.emplace_back("--quiet");
  for (std::size_t i = 0; i < faults_.size(); ++i) {
    if (faults_[i].hits(node) && !faults_[i].by_signal())
      arguments.push_back("--fault=" + options_.faults[i]);
  }
  return arguments;
}

void LocalCluster::wipe(NodeId node) const {
  folder::Modules modules = folder::modules_in(folder_of(node));
  // Those that `apply` has brought are left for the node to fetch, as it must on a real disk.
  std::erase_if(modules.code, [&](const folder::StoredModule& module) {
    return std::ranges::count(modules.list.first, module.id, &TypeCode::code) == 0;
  });
  fs::remove_all(folder_of(node));
  Plan stored = plan_;
  stored.cluster = NodeMap{plan_.cluster, nodes_}.planned_cluster();
  const folder::Packer packer{stored, identity_.plan_fingerprint, std::move(modules)};
  folder::DataFolder::create_replacement(folder_of(node), packer.kit_for(node, {nodes_}), identity_);
}

}  // namespace tw::launch
