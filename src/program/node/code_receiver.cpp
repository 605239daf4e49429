#include "node/code_receiver.hpp"

#include "folder/packed_file.hpp"
#include "node/devices.hpp"
#include "node/logging.hpp"
#include "node/peer_modules.hpp"
#include "os/rest.hpp"

namespace tw::node {
namespace {

/// Throws Error unless an operator has signed it for this federation.
folder::CodeBundle open_bundle(const net::Station& station, ByteView file) {
  auto bundle = folder::unpack<folder::CodeBundle>(
      trust::open_operators_file(station.credentials.get(), file), folder::bundle_seed, "the module");
  if (bundle.federation != station.federation) throw Error("that code is for another federation");
  return bundle;
}

}  // namespace

CodeReceiver::CodeReceiver(Setup& setup)
    : setup_(setup), fetcher_([this](const std::stop_token& stop) {
        ::pthread_setname_np(::pthread_self(), "code");
        while (os::rest(std::chrono::milliseconds{200}, stop)) {
          try {
            if (code_.awaits_peers_lists()) ask_for_lists();
            for (const std::vector<CodeDigest>& digests : code_.lacking()) fetch(digests);
          } catch (const std::exception& error) {
            spdlog::debug("its modules cannot be read: {}", error.what());
          }
        }
      }) {}

void CodeReceiver::take(CodeId code, ByteView file, bool only_keeps) {
  folder::CodeBundle bundle = open_bundle(setup_.station, file);
  code_.store({code, std::move(bundle.files)});
  const auto has_its_types = [&](const ShardSpec* shard) {
    return std::ranges::find_first_of(shard->types, bundle.types, {}, &abi::TypeInfo::name) !=
           shard->types.end();
  };
  if (!only_keeps && std::ranges::any_of(setup_.possible_shards(), has_its_types)) code_.load(code);
}

void CodeReceiver::move_devices(std::span<const TypeCode> modules) {
  const std::filesystem::path& folder = setup_.folder.path();
  const folder::ModuleList before = folder::load_module_list(folder).value();
  for (const auto& [type, code] : of_own_devices(modules, setup_.shards, setup_.station.node)) {
    if (code != module_of(before.devices, type) && code_.load(code).find(type) == nullptr)
      throw Error("the module {} has no type {}", code_name(code), type);
  }
  // The other types move too, since a new disk takes its list from any node.
  folder::ModuleList list = before;
  for (TypeCode& each : list.devices) {
    const std::optional<CodeDigest> digest = code_.digest_of(module_of(modules, each.type));
    if (!digest) continue;
    each.code = digest->code;
    list.add(*digest);
  }
  if (list != before) folder::store_module_list(folder, list);
}

// It goes on once it knows the lists of most of the nearest nodes.
void CodeReceiver::ask_for_lists() {
  constexpr std::size_t most_nodes = 5;
  std::vector<NodeSpec> nodes = setup_.station.nodes.get()->cluster().nodes;
  std::ranges::rotate(nodes, nodes.begin() + setup_.station.node);
  std::erase_if(nodes, [](const NodeSpec& node) { return node.retired; });
  nodes.resize(std::min(nodes.size(), most_nodes));
  std::vector<folder::ModuleList> lists;
  for (const NodeSpec& peer : nodes) {
    try {
      client::NodeCall call{{peer.host, peer.port}, setup_.station.credentials, std::chrono::seconds{2}};
      if (const auto list = call.download(protocol::module_list_download_of(setup_.station.plan)))
        lists.push_back(from_bytes<folder::ModuleList>(*list));
    } catch (const std::runtime_error& error) {
      spdlog::debug("{} cannot be asked for its list of modules: {}", peer.name, error.what());
    }
  }
  if (2 * lists.size() <= nodes.size()) return;
  std::set<std::string> sinks;
  for (const ShardSpec& shard : setup_.shards) {
    for (const abi::TypeInfo& type : shard.types) {
      if (shard.pinned && type.kind == abi::Kind::sink) sinks.insert(type.name);
    }
  }
  code_.take_peers_lists(lists, sinks);
}

// Each call asks the next node.
void CodeReceiver::fetch(std::span<const CodeDigest> digests) {
  const CodeId code = digests.front().code;
  std::vector<NodeSpec> nodes = setup_.station.nodes.get()->cluster().nodes;
  std::ranges::rotate(nodes, nodes.begin() + setup_.station.node + 1);
  // If all were replaced at once, only those that are retiring have it.
  std::ranges::stable_partition(nodes, std::logical_not{}, &NodeSpec::retired);
  const NodeSpec& peer = nodes[tries_[code]++ % nodes.size()];
  try {
    client::NodeCall call{{peer.host, peer.port}, setup_.station.credentials, std::chrono::seconds{2}};
    const std::optional<folder::StoredModule> module = fetch_module(call, digests);
    if (!module) return;
    code_.store(*module);
    spdlog::info("it has fetched the code {} from {}", code_name(code), peer.name);
  } catch (const Unavailable& error) {
    spdlog::debug("{} cannot be asked for code: {}", peer.name, error.what());
  } catch (const std::exception& error) {
    if (warned_.insert(code).second)
      spdlog::warn("the code {} from {} is refused: {}", code_name(code), peer.name, error.what());
  }
}

}  // namespace tw::node
