#include "node/peer_modules.hpp"

#include <set>
#include <thread>

#include "config/load.hpp"
#include "folder/files.hpp"
#include "node/devices.hpp"
#include "node/identity.hpp"
#include "node/setup.hpp"

namespace tw::node {
namespace {

std::set<CodeId> lacking_own_modules(const std::filesystem::path& folder, const folder::ModuleList& list) {
  std::set<CodeId> codes;
  for (const TypeCode& each : list.devices) codes.insert(each.code);
  std::erase_if(codes, [&](CodeId code) { return folder::has_module(folder, code); });
  if (codes.empty()) return codes;  // The plan is slow to load.
  const folder::NodePlan part = folder::FolderView{folder}.load_node_plan();
  const std::vector<TypeCode> own = of_own_devices(list.devices, part.shards, part.node);
  std::erase_if(codes, [&](CodeId code) { return std::ranges::count(own, code, &TypeCode::code) == 0; });
  return codes;
}

}  // namespace

std::optional<folder::StoredModule> fetch_module(client::NodeCall& peer,
                                                 std::span<const CodeDigest> digests) {
  const CodeId code = digests.front().code;
  const std::optional<Bytes> files = peer.download(std::string{folder::kept_code_prefix} + code_name(code));
  if (!files) return std::nullopt;
  folder::StoredModule module{code, from_bytes<std::vector<folder::CodeBundle::File>>(*files)};
  if (std::ranges::count(digests, module.digest()) == 0)
    throw Error("its files of the code {} have another digest", code_name(code));
  return module;
}

void await_own_modules(const Options& options) {
  const std::filesystem::path path = options.data / options.name;
  if (!folder::is_data_folder(path) || folder::is_in_use(path) || exists(path / folder::frozen_file)) return;
  std::optional<folder::ModuleList> list = folder::load_module_list(path);
  const auto is_whole = [&] { return !list->first.empty() && lacking_own_modules(path, *list).empty(); };
  if (!list || is_whole()) return;

  const folder::DataFolder folder{path, {.node_name = options.name}};
  net::Station station;
  identify(station, folder.identity());
  const std::shared_ptr<trust::Credentials> credentials = load_credentials(options);
  std::vector<NodeSpec> peers = config::read_cluster(options.cluster).nodes;
  std::erase_if(peers, [&](const NodeSpec& node) { return node.name == options.name; });
  const auto take_from = [&](const NodeSpec& node) {
    client::NodeCall peer{{node.host, node.port}, credentials, std::chrono::seconds{2}};
    if (list->first.empty()) {
      const std::optional<Bytes> its = peer.download(protocol::module_list_download_of(station.plan));
      if (!its) return;
      list = from_bytes<folder::ModuleList>(*its);
      folder::store_module_list(path, *list);
    }
    for (const CodeId code : lacking_own_modules(path, *list)) {
      if (const auto module = fetch_module(peer, {list->digest_of(code), 1}))
        folder::store_module(path, *module);
    }
  };
  for (bool has_told = false;; std::this_thread::sleep_for(std::chrono::milliseconds{200})) {
    std::string failure;
    for (const NodeSpec& node : peers) {
      try {
        take_from(node);
      } catch (const std::runtime_error& error) {
        failure = fmt::format(" ({}: {})", node.name, error.what());
      }
      if (is_whole()) return;
    }
    const std::string lack =
        list->first.empty() ? "its list of modules"
                            : folder::module_path(path, *lacking_own_modules(path, *list).begin()).string();
    if (peers.empty())
      throw Error("{} lacks {}, and has no other node to fetch that from", options.name, lack);
    if (!std::exchange(has_told, true))
      fmt::print(stderr, "{} waits for another node to supply {}{}\n", options.name, lack, failure);
  }
}

}  // namespace tw::node
