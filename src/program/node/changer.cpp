#include "node/changer.hpp"

#include "change/change.hpp"
#include "folder/boot_marks.hpp"
#include "net/client_table.hpp"
#include "net/listener.hpp"
#include "node/change_desk.hpp"
#include "node/deliberation.hpp"
#include "node/identity.hpp"
#include "node/logging.hpp"
#include "node/proposal.hpp"
#include "node/setup.hpp"
#include "node/snapshot_watch.hpp"

namespace tw::node {
namespace {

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
  Changer(const Options& options, change::PendingChange pending, containment::Legacy& legacy)
      : options_(options), legacy_(legacy), pending_(std::move(pending)) {
    const Cluster filed = config::read_cluster(options.cluster);
    station_.nodes.set(NodeMap{filed});
    station_.node = find_node(filed, options.name);
    if (auto credentials = load_credentials(options)) station_.secure_with(std::move(credentials));
    identify(station_, order_.before);
    station_.now = [this] { return os::wall_time() - station_.origin; };
    station_.warn = [](const std::string& text) { spdlog::debug("{}", text); };
    change::release_room(folder_, order_.id, change::RoomFor::export_file);
    // `tagwarden up` starts all its nodes again together, so it has no use for a change that leaves one out.
    deliberation_.emplace(pending_, peers_.emplace(order_, filed, station_.credentials),
                          Deliberation::Options{.self = position_,
                                                .folder = folder_,
                                                .pack = pack_,
                                                .is_current = is_current(),
                                                .needs_every_node = options.status_fd.has_value()});
    const NodeSpec& self = filed.nodes[station_.node];
    server_.emplace(station_, choose_host(options, self), self.port, offered_);
  }

  ChangeResult run() {
    spdlog::info("it has stopped for a change, which {} combines if it can", order_.nodes.front().name);
    if (!offered_.has(change::export_name(order_))) offer_export();
    const change::Verdict verdict = deliberation_->reach_verdict();
    change::release_room(folder_, order_.id);
    if (verdict.kind == change::Verdict::Kind::made) {
      install(verdict.proposal);
      folder::store(folder::earlier_generation(folder_, order_.before.generation) / folder::end_file,
                    verdict.for_clients, 0);
    }
    if (verdict.kind == change::Verdict::Kind::refused) {
      spdlog::warn("the change is refused, so the earlier plan starts again: {}", verdict.obstacles.at(0));
    } else if (verdict.kind == change::Verdict::Kind::code_alone || !folder::load_module_list(folder_)) {
      // An earlier format gave the verdict.
      folder::store_modules(folder_, folder::modules_of(load_modules(order_, folder_)));
    }
    legacy_.set_change(0);
    change::thaw(folder_);
    std::filesystem::remove(folder_ / folder::changing_file);
    storage::open_disk(folder_)->sync_names();
    std::filesystem::remove_all(pack_);
    folder::write_file(offered_.path_of(change::export_name(order_)), {});
    deliberation_->linger();
    return verdict.kind == change::Verdict::Kind::refused ? ChangeResult::refused : ChangeResult::made;
  }

 private:
  [[nodiscard]] bool is_current() const {
    return legacy_.change() == token_of(order_, snapshots_.first_marker()) && !snapshots_.was_resumed();
  }

  void offer_export() const {
    const std::filesystem::path file = offered_.path_of(change::export_name(order_));
    try {
      change::export_folder(folder_, file, {.is_current = is_current()});
    } catch (const std::exception& error) {
      spdlog::error("it cannot export its folder: {}", error.what());
      folder::write_file(file, {});
    }
  }

  void install(std::uint64_t proposal) const {
    const auto part = folder::load<change::PackPart>(
        offered_.path_of(change::part_name(order_, proposal, position_)), order_.id);
    std::filesystem::remove_all(pack_);
    storage::make_directory(pack_);
    for (const auto& [name, content] : part.files)
      folder::write_file(pack_ / std::filesystem::path{name}.filename(), content);
    change::BootMarks marks;
    change::install(pack_, folder_, options_.name, &marks);
    // Otherwise its disk may have been put back after the new generation had run on it.
    if (is_current()) keep(marks);
  }

  void keep(const change::BootMarks& marks) const try {
    folder::BootMarks kept{folder::BootMarks::usual_place(), folder::FolderView{folder_},
                           snapshots_.first_marker()};
    for (const auto& [shard, mark] : marks) {
      if (replication::BootMark* const place = kept.of(shard)) *place = mark;
    }
  } catch (const std::exception& error) {
    spdlog::debug("its new copies have no boot marks: {}", error.what());  // The next process warns.
  }

  const Options& options_;
  containment::Legacy& legacy_;
  SnapshotWatch snapshots_{options_.vm_clock};
  change::PendingChange pending_;
  change::Order& order_ = pending_.order;
  std::size_t position_ = order_.position_of(options_.name);
  std::filesystem::path folder_ = options_.data / options_.name;
  std::filesystem::path pack_ = folder_ / "change.pack";
  OfferedFiles offered_{folder_};
  net::Station station_;
  std::optional<ChangePeers> peers_;
  std::optional<Deliberation> deliberation_;
  std::optional<FileServer> server_;
};

}  // namespace

ChangeResult finish_pending_change(const Options& options, containment::Legacy& legacy) {
  const std::filesystem::path folder = options.data / options.name;
  if (!std::filesystem::exists(folder / folder::changing_file) || folder::is_in_use(folder))
    return ChangeResult::not_begun;
  auto pending = folder::load<change::PendingChange>(folder / folder::changing_file, 0);
  if (pending.stage == change::PendingChange::Stage::prepared) return ChangeResult::not_begun;
  // It has no duty, so any signal may end it.
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  const ChangeResult result = Changer{options, std::move(pending), legacy}.run();
  if (result == ChangeResult::refused) legacy.set_start(legacy.last_start());
  return result;
}

}  // namespace tw::node
