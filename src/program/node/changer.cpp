#include "node/changer.hpp"

#include "change/change.hpp"
#include "client/node_call.hpp"
#include "module/load.hpp"
#include "net/client_table.hpp"
#include "net/listener.hpp"
#include "node/change_desk.hpp"
#include "node/identity.hpp"
#include "node/logging.hpp"
#include "node/setup.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_downloads = 10ms;
constexpr Duration patience_with_download = 5s;
constexpr Duration turn_of_the_combiner = 1s;
constexpr std::size_t most_keepers = change::Order::most_keepers;

using Nodes = std::span<const protocol::NodeEntry>;

/// Serves the node's offered files, and nothing else.
class FileServer {
 public:
  FileServer(const net::Station& station, const std::string& host, std::uint16_t port,
             const OfferedFiles& offered)
      : offered_(offered),
        clients_(loop_, station),
        listener_(loop_, station, host, port, std::bind_front(&FileServer::route, this)),
        thread_([this] {
          while (!quitting_) loop_.turn(forever);
        }) {}
  ~FileServer() {
    loop_.post([this] { quitting_ = true; });
  }
  FileServer(const FileServer&) = delete;
  FileServer& operator=(const FileServer&) = delete;

 private:
  // Others are not told why, since they would take that for a lasting refusal.
  std::optional<std::string> route(const protocol::Hello& hello, net::Stream& stream) {
    net::Stream call = std::move(stream);
    if (std::holds_alternative<protocol::DirectoryPurpose>(hello.purpose) &&
        (call.peer() == nullptr || call.peer()->operates()))
      clients_.add(std::move(call), std::bind_front(&FileServer::answer, this), [](net::ClientTable::Id) {});
    return std::nullopt;
  }

  void answer(net::ClientTable::Id client, ByteView frame) {
    try {
      clients_.send(client, to_bytes(protocol::Answer{offered_.read(
                                std::get<protocol::Download>(from_bytes<protocol::Question>(frame)))}));
    } catch (const std::exception& error) {
      spdlog::debug("a question goes unanswered during the change: {}", error.what());
    }
  }

  const OfferedFiles& offered_;
  net::EventLoop loop_;
  net::ClientTable clients_;
  net::Listener listener_;
  bool quitting_ = false;
  std::jthread thread_;
};

class Changer {
 public:
  Changer(const Options& options, PendingChange pending) : options_(options), pending_(std::move(pending)) {
    const Cluster filed = config::read_cluster(options.cluster);
    for (const protocol::NodeEntry& node : order_.nodes) {
      const auto today = std::ranges::find(filed.nodes, node.name, &NodeSpec::name);
      addresses_[node.name] = {
          node, today == filed.nodes.end() ? node : protocol::NodeEntry{node.name, today->host, today->port}};
    }
    station_.nodes.set(NodeMap{filed});
    station_.node = find_node(filed, options.name);
    if (auto credentials = load_credentials(options)) station_.secure_with(std::move(credentials));
    identify(station_, order_.before);
    station_.now = [this] { return os::wall_time() - station_.origin; };
    station_.warn = [](const std::string& text) { spdlog::debug("{}", text); };
    const NodeSpec& self = filed.nodes[station_.node];
    server_.emplace(station_, choose_host(options, self), self.port, offered_);
  }

  ChangeResult run() {
    spdlog::info("it has stopped for a change, which {} combines", order_.nodes.front().name);
    if (!offered_.has(change::export_name(order_))) offer_export();
    const change::Verdict verdict = learn_verdict();
    // Also if an earlier process stored it, since that may have ended before its sync.
    folder::store(offered_.path_of(change::verdict_name(order_)), verdict, order_.id);
    if (verdict.kind == change::Verdict::Kind::made) {
      install();
      folder::store(folder::earlier_generation(folder_, order_.before.generation) / folder::end_file,
                    verdict.for_clients, 0);
    }
    if (verdict.kind == change::Verdict::Kind::refused) {
      spdlog::warn("the change is refused, so the earlier plan starts again: {}", verdict.obstacles.at(0));
    } else if (verdict.kind == change::Verdict::Kind::code_alone || !folder::load_module_list(folder_)) {
      folder::store_modules(folder_,
                            folder::modules_of(load_modules()));  // An earlier format gave the verdict.
    }
    change::thaw(folder_);
    std::filesystem::remove(folder_ / folder::changing_file);
    storage::open_disk(folder_)->sync_names();
    std::filesystem::remove_all(pack_);
    folder::write_file(offered_.path_of(change::export_name(order_)), {});
    if (position() == 0) await_the_others();
    return verdict.kind == change::Verdict::Kind::refused ? ChangeResult::refused : ChangeResult::made;
  }

 private:
  [[nodiscard]] Nodes keepers() const {
    return Nodes{order_.nodes}.first(std::min(most_keepers, order_.nodes.size()));
  }
  [[nodiscard]] bool is_keeper() const { return position() < most_keepers; }

  /// A node stores the parts that it keeps before it stores the verdict.
  change::Verdict learn_verdict() {
    const std::string name = change::verdict_name(order_);
    if (offered_.has(name)) return folder::load<change::Verdict>(offered_.path_of(name), order_.id);
    if (position() == 0) return decide();
    auto verdict = folder::unpack<change::Verdict>(download(keepers(), name), order_.id, "the verdict");
    if (verdict.kind != change::Verdict::Kind::made) return verdict;
    // Until a second disk has everything, the loss of the first must leave the change possible to cancel.
    if (!is_keeper()) std::ignore = download(keepers().subspan(1), name);
    for (std::size_t node = 1; node < order_.nodes.size(); ++node) {
      const std::string part = change::part_name(order_, node);
      if ((is_keeper() || node == position()) && !offered_.has(part))
        folder::write_file(offered_.path_of(part), download(keepers(), part));
    }
    return verdict;
  }

  /// Its next process serves them too, but they would have to wait for its start. Each empties its export
  /// last.
  void await_the_others() const {
    const auto end = std::chrono::steady_clock::now() + patience_with_download;
    const protocol::Download size{change::export_name(order_), std::numeric_limits<std::uint64_t>::max()};
    for (const protocol::NodeEntry& node : Nodes{order_.nodes}.subspan(1)) {
      try {
        const protocol::NodeEntry& at = addresses_.at(node.name).first;
        client::NodeCall call{
            {at.host, at.port}, station_.credentials, end - std::chrono::steady_clock::now()};
        while (std::chrono::steady_clock::now() < end && call.ask<protocol::FilePiece>(size).file_size != 0)
          std::this_thread::sleep_for(between_downloads);
      } catch (const ClientError& error) {
        spdlog::debug("{} has gone on: {}", node.name, error.what());
      }
    }
  }

  [[nodiscard]] std::size_t position() const {
    return std::ranges::find(order_.nodes, options_.name, &protocol::NodeEntry::name) - order_.nodes.begin();
  }

  void offer_export() const {
    const std::filesystem::path file = offered_.path_of(change::export_name(order_));
    try {
      change::export_folder(folder_, file, {});
    } catch (const std::exception& error) {
      spdlog::error("it cannot export its folder: {}", error.what());
      folder::write_file(file, {});
    }
  }

  /// Waits until one of those nodes offers it. Throws Error once all have been out of reach for `patience`.
  [[nodiscard]] Bytes download(Nodes nodes, const std::string& name, Duration patience = forever) const {
    if (nodes.size() == 1 && nodes.front().name == options_.name)
      return folder::read_file(offered_.path_of(name));
    const auto now = &std::chrono::steady_clock::now;
    std::vector heard_at(nodes.size(), now());
    std::set<std::size_t> warned_of;
    for (std::size_t turn = 0;; turn = (turn + 1) % nodes.size()) {
      const protocol::NodeEntry& node = nodes[turn];
      if (node.name == options_.name) continue;
      auto& [at, otherwise] = addresses_.at(node.name);
      try {
        client::NodeCall call{{at.host, at.port}, station_.credentials, patience_with_download};
        for (const auto end = now() + turn_of_the_combiner; now() < end;
             std::this_thread::sleep_for(between_downloads)) {
          if (std::optional<Bytes> file = call.download(name)) return std::move(*file);
          heard_at[turn] = now();
          if (turn > 0) break;  // The first is the first to have it.
        }
      } catch (const ClientError& error) {
        std::swap(at, otherwise);
        if (now() - std::ranges::max(heard_at) > patience)
          throw Error("{} is out of reach: {}", node.name, error.what());
        if (now() - heard_at[turn] > patience_with_download && warned_of.insert(turn).second)
          spdlog::warn("the change waits for {}: {}", node.name, error.what());
        std::this_thread::sleep_for(between_downloads);
      }
    }
  }

  change::Verdict decide() {
    // The new code's migrations may be why.
    if (std::exchange(pending_.stage, PendingChange::Stage::combining) == PendingChange::Stage::combining)
      return {.obstacles = {options_.name + " ended while it combined the nodes' data"}};
    try {
      folder::store(folder_ / folder::changing_file, pending_, 0);
      return combine();
    } catch (const std::exception& error) {
      std::filesystem::remove_all(pack_);
      return {.obstacles = {error.what()}};
    }
  }

  [[nodiscard]] abi::Catalog load_modules() const {
    abi::Catalog all;
    for (const CodeId code : order_.modules) {
      if (!folder::has_module(folder_, code))
        throw Error("{} lacks the code {}", options_.name, code_name(code));
      const abi::Catalog its = module::load_kept(module::read_kept(folder::module_path(folder_, code)));
      all.types.insert(all.types.end(), its.types.begin(), its.types.end());
    }
    return all;
  }

  [[nodiscard]] change::Verdict combine() const {
    const config::Prepared after{.catalog = load_modules(), .plan = order_.plan};
    std::vector<change::Export> exports;
    for (const protocol::NodeEntry& node : order_.nodes) {
      const Bytes file = download({&node, 1}, change::export_name(order_), protocol::change_lease);
      if (file.empty()) throw Error("{} did not stop for it, or could not export its folder", node.name);
      exports.push_back(
          folder::unpack<change::Export>(file, change::export_seed, "the export of " + node.name));
    }
    protocol::GenerationEnd end = change::end_of(exports);
    std::filesystem::remove_all(pack_);
    const auto [review, identity, starts] =
        change::combine(std::move(exports), after, pack_,
                        {.drops = order_.drops, .is_applied = true, .keepers = order_.keepers()});
    if (review.refused()) return {.obstacles = review.refusals()};
    for (std::size_t node = 0; node < order_.nodes.size(); ++node)
      folder::store(offered_.path_of(change::part_name(order_, node)), part_for(order_.nodes[node].name),
                    order_.id);
    folder::store(offered_.path_of(change::result_name(order_)),
                  change::Result{review.stop, review.edits, review.losses, review.kept}, order_.id);
    for (const std::string& loss : review.allowed_losses()) spdlog::warn("the change drops {}", loss);
    end.stop = review.stop;
    end.next_starts = starts;
    return {change::Verdict::Kind::made, {}, std::move(end)};
  }

  [[nodiscard]] change::PackPart part_for(const std::string& name) const {
    const NodeId node = find_node(order_.plan.cluster, name);
    change::PackPart part;
    const auto add = [&](const std::string& file) {
      part.files.push_back({file, folder::read_file(pack_ / file)});
    };
    add(folder::plan_file);
    add(name + ".part");
    for (const ShardSpec& shard : order_.plan.shards) {
      if (std::ranges::count(shard.copies, node, &WorkerAddress::node) == 0) continue;
      add(change::seed_file(shard.id));
      add(change::pieces_file(shard.id));
    }
    if (std::filesystem::exists(pack_ / folder::packed_modules_file)) add(folder::packed_modules_file);
    add(change::manifest_file);
    return part;
  }

  void install() const {
    if (position() > 0) {
      const auto part =
          folder::load<change::PackPart>(offered_.path_of(change::part_name(order_, position())), order_.id);
      storage::make_directory(pack_);
      for (const auto& [name, content] : part.files)
        folder::write_file(pack_ / std::filesystem::path{name}.filename(), content);
    }
    change::install(pack_, folder_, options_.name);
  }

  /// Each node's as the order has it, and as this host's file does. The file may be from before a node moved,
  /// or the node may have moved since the order. The one to try next comes first.
  mutable std::map<std::string, std::pair<protocol::NodeEntry, protocol::NodeEntry>> addresses_;
  const Options& options_;
  PendingChange pending_;
  change::Order& order_ = pending_.order;
  std::filesystem::path folder_ = options_.data / options_.name;
  std::filesystem::path pack_ = folder_ / "change.pack";
  OfferedFiles offered_{folder_};
  net::Station station_;
  std::optional<FileServer> server_;
};

}  // namespace

ChangeResult finish_pending_change(const Options& options, containment::Legacy& legacy) {
  const std::filesystem::path folder = options.data / options.name;
  if (!std::filesystem::exists(folder / folder::changing_file) || folder::is_in_use(folder))
    return ChangeResult::not_begun;
  auto pending = folder::load<PendingChange>(folder / folder::changing_file, 0);
  if (pending.stage == PendingChange::Stage::prepared) {
    withdraw_from(pending.order, folder, options.name);
    return ChangeResult::not_begun;
  }
  // It has no duty, so any signal may end it.
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  const ChangeResult result = Changer{options, std::move(pending)}.run();
  if (result == ChangeResult::refused) legacy.set_start(legacy.last_start());
  return result;
}

}  // namespace tw::node
