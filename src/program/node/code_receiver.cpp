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
          for (const CodeId code : setup_.codes->take_missed()) fetch(code);
        }
      }) {}

void CodeReceiver::take(CodeId code, ByteView file, bool only_keeps) {
  constexpr std::size_t kept_bundles = 32;
  const std::lock_guard lock{mutex_};
  const std::filesystem::path path = offered_.path_of(folder::bundle_name(code));
  const folder::CodeBundle bundle = open_bundle(setup_.station, file);
  const folder::StoredModule module{code, bundle.files};
  folder::store_module(setup_.folder.path(), module);
  list_.add(module.digest());
  folder::store_module_list(setup_.folder.path(), list_);
  setup_.codes->renew(code);
  const auto has_its_types = [&](const ShardSpec* shard) {
    return std::ranges::find_first_of(shard->types, bundle.types, {}, &abi::TypeInfo::name) !=
           shard->types.end();
  };
  if (!only_keeps && std::ranges::any_of(setup_.possible_shards(), has_its_types) &&
      setup_.codes->find_for_new_steps(code) == nullptr)
    throw Error("{}", setup_.codes->failure_of(code));
  folder::write_file(path, file);
  offered_.keep_latest("code-", kept_bundles);
}

void CodeReceiver::move_devices(std::span<const TypeCode> modules) {
  const std::lock_guard lock{mutex_};
  for (const auto& [type, code] : of_own_devices(modules, setup_.shards, setup_.station.node)) {
    if (code == module_of(list_.devices, type)) continue;
    const abi::Catalog* catalog = setup_.codes->find(code);
    if (catalog == nullptr || catalog->find(type) == nullptr)
      throw Error("it cannot open {} with the code {}: {}", type, code_name(code),
                  setup_.codes->failure_of(code));
  }
  folder::ModuleList next = list_;
  for (TypeCode& each : next.devices) {
    if (const CodeId code = module_of(modules, each.type); next.digest_of(code) != nullptr) each.code = code;
  }
  if (next != list_) folder::store_module_list(setup_.folder.path(), next);
  list_ = std::move(next);
}

// Whoever missed the code looks for it again, and then the next node is asked.
void CodeReceiver::fetch(CodeId code) {
  std::vector<NodeSpec> nodes = setup_.station.nodes.get()->cluster().nodes;
  std::ranges::rotate(nodes, nodes.begin() + setup_.station.node + 1);
  // If all were replaced at once, only those that are retiring have it.
  std::ranges::stable_partition(nodes, std::logical_not{}, &NodeSpec::retired);
  const NodeSpec& peer = nodes[tries_[code]++ % nodes.size()];
  try {
    client::NodeCall call{{peer.host, peer.port}, setup_.station.credentials, std::chrono::seconds{2}};
    if (const CodeDigest* digest = setup_.modules.digest_of(code)) {
      if (!fetch_module(call, setup_.folder.path(), *digest)) return;
    } else if (const std::optional<Bytes> file = call.download(folder::bundle_name(code))) {
      take(code, *file);
    } else {
      return;
    }
    spdlog::info("it has fetched the code {} from {}", code_name(code), peer.name);
  } catch (const Unavailable& error) {
    spdlog::debug("{} cannot be asked for code: {}", peer.name, error.what());
  } catch (const std::exception& error) {
    if (warned_.insert(code).second)
      spdlog::warn("the code {} from {} is refused: {}. Apply its file again", code_name(code), peer.name,
                   error.what());
  }
}

}  // namespace tw::node
