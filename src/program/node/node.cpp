#include "node/node.hpp"

#include <unistd.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <future>

#include "base/overloaded.hpp"
#include "base/text.hpp"
#include "client/address.hpp"
#include "client/stop.hpp"
#include "containment/dismissal.hpp"
#include "model/node_map.hpp"
#include "net/edge.hpp"
#include "net/listener.hpp"
#include "node/arithmetic.hpp"
#include "node/bulletin.hpp"
#include "node/changer.hpp"
#include "node/create.hpp"
#include "node/descriptors.hpp"
#include "node/directory_server.hpp"
#include "node/drivers.hpp"
#include "node/fail_safes.hpp"
#include "node/identity.hpp"
#include "node/logging.hpp"
#include "node/meter.hpp"
#include "node/monitor.hpp"
#include "node/node_news.hpp"
#include "node/own_address.hpp"
#include "node/process_setup.hpp"
#include "node/service_manager.hpp"
#include "node/setup.hpp"
#include "node/worker_thread.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration time_to_retire = 2s;
constexpr Duration time_to_quit = 10s;
/// A service manager that restarted the node would start the whole federation again.
constexpr int failed_after_stop = 3;

/// One for each two processors. Those that are not needed sleep.
std::size_t edge_threads() {
  return std::clamp<std::size_t>(std::thread::hardware_concurrency() / 2, 1, net::Edge::max_threads);
}

std::unique_ptr<folder::BootMarks> open_boot_marks(const folder::FolderView& folder,
                                                   const SnapshotWatch& snapshots) {
  try {
    return std::make_unique<folder::BootMarks>(folder::BootMarks::usual_place(), folder,
                                               snapshots.first_marker());
  } catch (const std::exception& error) {
    spdlog::warn("it keeps no boot marks, so after a crash its copies wait for all their peers: {}",
                 error.what());
    return nullptr;
  }
}

/// The main thread: it takes calls and signals, and decides when the process ends.
class Node final : Overseer {
 public:
  Node(const Options& options, containment::Legacy& legacy, Logging& logging);
  ~Node() override {
    edge_.finish();
    black_box_.finish(time_to_quit);
  }
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  /// Returns the exit code, or nothing if the process is to start again.
  std::optional<int> run();
  [[nodiscard]] bool has_failed() const { return failed_ || !holdings_.halted().empty(); }
  [[nodiscard]] int failure_code() const { return stopped_ ? failed_after_stop : 1; }

 private:
  void open_shards();
  std::optional<std::string> route(const protocol::Hello& hello, net::Stream& stream);
  void pass_to_edge(net::Stream stream);
  void await_signal();
  void tick();
  void start_gossip();
  void review_nodes();
  void tell(const Bulletin& bulletin);
  void tell_counters();
  void tell_of_correction();
  void coordinate_stop(Tag at, std::uint64_t number = 0);
  void on_stopped(const protocol::StopOutcome& outcome, bool for_change);
  void on_halted(ShardId shard, const std::string& reason);
  void retire();
  void restart(std::string_view reason);
  void stay_down();
  void quit();
  void quit_for_change();
  [[noreturn]] void exit_without(const std::string& what, int code);
  void after(Duration wait, std::function<void()> action);

  void worker_ready() override;
  void worker_ended(std::optional<std::string> failure) override;
  void shard_serving(ShardId shard, bool serving) override;
  void shard_halted(ShardId shard, std::string reason) override;
  void superseded(bool by_earlier) override;
  void nodes_decided(const NodeList& list) override;
  void names_decided(std::vector<TypeFacts> claims) override { directory_.learn_names(std::move(claims)); }
  void subscribers_edited(std::vector<history::SubscriberEdit> edits) override {
    directory_.learn_subscribers(std::move(edits));
  }
  void see_stop_through(Tag earliest, std::uint64_t number) override;
  void memory_suspect(Duration delay) override;

  const Options& options_;
  Logging& logging_;
  Duration began_ = os::wall_time();
  net::EventLoop loop_;
  net::asio::posix::stream_descriptor signals_;
  std::uint64_t signal_count_ = 0;
  SnapshotWatch snapshots_{options_.vm_clock};
  Setup setup_;
  std::unique_ptr<folder::BootMarks> boot_marks_ = open_boot_marks(setup_.folder, snapshots_);
  const NodeSpec self_;
  containment::Containment containment_;
  FailSafes fail_safes_;
  net::Listener listener_;
  Holdings holdings_{setup_.folder, setup_.shards};
  BlackBox black_box_{setup_.folder, holdings_,
                      [this] { return controls_.status({.brief = true, .patience = 2s}); }};
  net::Edge edge_{setup_.station, edge_threads(),
                  options_.realtime&& setup_.is_to_hold(&ShardSpec::realtime)};
  std::map<std::uint32_t, WorkerThread> workers_;
  Controls controls_{setup_.folder, workers_, holdings_, black_box_, [this](const protocol::Restart& asked) {
                       containment_.legacy().note_request();
                       if (asked.installed) containment_.legacy().switch_to_installed();
                       loop_.post([this] { restart("as an operator asks"); });
                     }};
  Monitor monitor_{setup_, workers_, controls_, holdings_};
  CodeReceiver code_receiver_{setup_};
  ChangeDesk changes_{setup_.folder, setup_.station, containment_.legacy(), snapshots_.first_marker()};
  DirectoryServer directory_;
  std::optional<Drivers> drivers_;
  std::optional<Meter> meter_;
  ServiceManager service_;

  std::size_t ready_workers_ = 0;
  std::size_t running_workers_ = 0;
  std::uint64_t nodes_version_ = 0;  // That it has told of.
  bool leads_first_shard_ = false;
  bool corrected_ = false;
  bool stopped_ = false;
  bool leaving_ = false;
  bool restarting_ = false;
  bool failed_ = false;
  bool superseded_ = false;
  std::stop_source give_up_stop_;
  std::future<void> coordinator_;
};

Node::Node(const Options& options, containment::Legacy& legacy, Logging& logging)
    : options_(options),
      logging_(logging),
      signals_(loop_.io(), containment::heed_dismissal(legacy.began_in_terminal())),
      setup_(options, legacy),
      self_(setup_.station.spec_of(setup_.station.node)),
      containment_(legacy, setup_.possible_shards(), setup_.devices.interpreter, options.realtime),
      fail_safes_(setup_, options.realtime, containment_, *this),
      listener_(
          loop_, setup_.station, setup_.listen_host, self_.port, std::bind_front(&Node::route, this),
          room_for_callers(*setup_.station.nodes.get(), setup_.station.node, setup_.shards, setup_.stops)),
      directory_(
          setup_, controls_, monitor_, code_receiver_, changes_, black_box_,
          [this](const KnownNodes& known) { take_up(known, setup_, holdings_, containment_, workers_); },
          [this](const protocol::StopOutcome& outcome, bool for_change) {
            loop_.post([=, this] { on_stopped(outcome, for_change); });
          }) {}

void Node::quit_for_change() {
  restarting_ = restarting_ || !leaving_;
  quit();
}

void Node::on_stopped(const protocol::StopOutcome& outcome, bool for_change) {
  if (outcome.ending == protocol::Ending::outage) {
    spdlog::info("the federation ends as an outage, so timers catch up at the next start");
  } else {
    spdlog::info("the federation {} at {}",
                 outcome.ending == protocol::Ending::suspended ? "is suspended" : "has stopped",
                 to_text(outcome.tag));
  }
  if (outcome.complete()) forget_arithmetic(setup_.folder);
  tell(for_change ? Bulletin{StoppedForChange{outcome.tag.time}} : outcome);
  if (for_change) return quit_for_change();
  if (meter_) meter_->stopped(outcome);
  stopped_ = true;
  stay_down();
  quit();
}

std::optional<int> Node::run() {
  if (options_.measure) meter_.emplace(setup_.folder.path(), setup_.station, began_);
  setup_.station.met_unknown_node = [this] { directory_.with_gossip(&Gossip::ask_soon); };
  edge_.claim(listener_.address());
  open_shards();
  black_box_.start();
  monitor_.serve(options_);
  for (auto& [number, worker] : workers_) {
    for (auto& [other_number, other] : workers_) worker.transport().add_neighbour(other.transport());
  }
  for (auto& [number, worker] : workers_) worker.start();
  running_workers_ = workers_.size();
  worker_ready();  // The main thread counts as one, so that a node with no shards gets ready too.
  drivers_.emplace(
      setup_.shards, setup_.devices, setup_.station.node, own_address(setup_.listen_host, self_.port).text(),
      identity_of(options_), [this] { return setup_.now(); }, containment_.legacy(),
      static_cast<Overseer&>(*this));
  start_gossip();
  await_signal();
  tick();

  while (!leaving_ || running_workers_ > 0) loop_.turn(forever);

  edge_.finish();
  tell_counters();
  drivers_->request_stop();
  if (!fail_safes_.stop_devices(time_to_quit)) exit_without("a fail-safe that is stuck", failure_code());
  if (const std::optional<std::string> port = drivers_->stuck_after(time_to_retire)) {
    // It may only be waiting for a quiet device, and after a stop nothing is lost by that.
    exit_without(fmt::format("the driver of {}, which is stuck", *port),
                 stopped_ && !has_failed() ? 0 : failure_code());
  }
  // Our own coordinator may still be telling the other nodes to exit.
  if (coordinator_.valid() && coordinator_.wait_for(1s) == std::future_status::timeout)
    give_up_stop_.request_stop();
  if (!fail_safes_.stop_opening(time_to_retire / 2))
    exit_without("a sink that is stuck in its open", finish_printing() && !has_failed() ? 0 : failure_code());
  if (!black_box_.finish(time_to_quit / 2))
    exit_without("the black box, which is stuck", has_failed() ? failure_code() : 0);
  if (restarting_) return std::nullopt;
  return has_failed() ? failure_code() : 0;
}

void Node::open_shards() {
  const Surroundings surroundings{options_,      setup_.station, fail_safes_.catalog(), setup_.faults,
                                  setup_.folder, *this,          containment_,          setup_.legend,
                                  *setup_.codes, setup_.clock,   setup_.stops,          holdings_,
                                  black_box_,    snapshots_,     boot_marks_.get()};
  const std::shared_ptr<const NodeMap> nodes = setup_.station.nodes.get();
  // A later list of nodes may bring it a shard of any kind.
  if (setup_.stops.copies.size() >= movable_copies) {
    for (std::uint32_t number = 0; number <= (setup_.runs_python ? self_.python_worker() : self_.threads);
         ++number)
      workers_.try_emplace(number, surroundings, number);
  }
  if (nodes->cluster().nodes.size() > shard::RelayTree::roots)
    workers_.try_emplace(shard::RelayTree::relaying_worker, surroundings, shard::RelayTree::relaying_worker);
  const auto give = [&](const ShardSpec& spec, void (WorkerThread::*how)(const ShardSpec&)) {
    const std::uint32_t number = nodes->worker_on(setup_.station.node, spec.copies).worker;
    (workers_.try_emplace(number, surroundings, number).first->second.*how)(spec);
    holdings_.expect(spec, number);
  };
  for (const ShardSpec& spare : setup_.spares) give(spare, &WorkerThread::stand_by);
  for (const ShardSpec& spec : setup_.shards) {
    try {
      give(spec, &WorkerThread::open);
    } catch (const storage::Damaged& damage) {
      on_halted(spec.id, fmt::format("{}. It has no other copy to repair this from", damage.what()));
    }
  }
}

std::optional<std::string> Node::route(const protocol::Hello& hello, net::Stream& stream) {
  using Objection = std::optional<std::string>;
  return std::visit(
      Overloaded{[&](const protocol::PeerPurpose& peer) -> Objection {
                   const auto worker = workers_.find(peer.to.worker);
                   if (worker == workers_.end())
                     return fmt::format("{} has no worker {}", self_.name, peer.to.worker);
                   worker->second.transport().answer_peer(peer, std::move(stream));
                   return std::nullopt;
                 },
                 [&](const protocol::ShardPurpose& client) -> Objection {
                   const std::optional<std::uint32_t> worker = holdings_.worker_of(client.shard);
                   if (!worker) return fmt::format("{} runs no copy of shard {}", self_.name, client.shard);
                   directory_.pass_on(std::move(stream), [&to = workers_.at(*worker), shard = client.shard](
                                                             net::Stream call, const PermitOf& permits) {
                     to.transport().answer_client(shard, std::move(call), permits(shard));
                   });
                   return std::nullopt;
                 },
                 [&](protocol::TunnelPurpose) -> Objection {
                   pass_to_edge(std::move(stream));
                   return std::nullopt;
                 },
                 [&](protocol::DirectoryPurpose) -> Objection {
                   directory_.answer(std::move(stream));
                   return std::nullopt;
                 }},
      hello.purpose);
}

void Node::pass_to_edge(net::Stream stream) {
  directory_.pass_on(std::move(stream), [this](net::Stream call, PermitOf permits) {
    edge_.answer(std::move(call),
                 [this, permits = std::move(permits)](ShardId shard) -> std::optional<net::Destination> {
                   const std::optional<std::uint32_t> worker = holdings_.worker_of(shard);
                   if (!worker) return std::nullopt;
                   return net::Destination{&workers_.at(*worker).transport().tunnel_desk(), permits(shard)};
                 });
  });
}

void Node::start_gossip() {
  std::set<NodeId> neighbours;
  for (const ShardSpec& shard : setup_.shards) {
    for (const NodeId home : setup_.station.nodes.get()->homes_of(shard.id, shard.copies).homes)
      neighbours.insert(home);
  }
  neighbours.erase(setup_.station.node);
  directory_.with_gossip([neighbours](Gossip& gossip) {
    gossip.start({neighbours.begin(), neighbours.end()});
  });
}

void Node::nodes_decided(const NodeList& list) {
  directory_.with_gossip([list](Gossip& gossip) { gossip.hear({list}); });
}

void Node::review_nodes() {
  const std::shared_ptr<const NodeMap> nodes = setup_.station.nodes.get();
  if (std::exchange(nodes_version_, nodes->list().version) != nodes->list().version) tell(nodes->list());
  const bool is_ready = ready_workers_ > workers_.size();
  if (leaving_ || !is_ready || !nodes->cluster().nodes[setup_.station.node].retired ||
      !holdings_.all().empty())
    return;
  spdlog::info("{} is retired and has no copies left, so it ends. Its folder can be deleted", self_.name);
  stay_down();
  retire();
}

void Node::await_signal() {
  const auto count = net::asio::buffer(&signal_count_, sizeof signal_count_);
  signals_.async_read_some(count, [this](net::ErrorCode cancelled, std::size_t /*size*/) {
    if (cancelled) return;
    await_signal();
    service_.reach(ServiceManager::Stage::leaving);
    stay_down();
    if (leaving_) return quit();
    spdlog::info("retiring");
    retire();
  });
}

void Node::retire() {
  leaving_ = true;
  drivers_->request_stop();
  for (auto& [number, worker] : workers_) worker.retire();
  after(time_to_retire, [this] { quit(); });
}

void Node::restart(std::string_view reason) {
  if (leaving_) return;
  spdlog::warn("restarting, {}", reason);
  restarting_ = true;
  retire();
}

void Node::stay_down() {
  restarting_ = false;
  containment_.legacy().forbid_restart();
}

void Node::memory_suspect(Duration delay) {
  loop_.post([this, delay] {
    after(delay, [this] { restart("since a federate's failure may have damaged this process's memory"); });
  });
}

void Node::tick() {
  containment_.still_alive();
  edge_.claim(listener_.address());
  fail_safes_.tend_process();
  drivers_->heed_lost_threads();
  const bool recovered =
      std::ranges::all_of(workers_, [](auto& worker) { return worker.second.recovered(); });
  // Any other failure ends the process. A halted copy does not, and a boot must not wait for it for ever.
  const bool serves = recovered && !failed_;
  service_.reach(serves ? ServiceManager::Stage::ready : ServiceManager::Stage::recovering);
  service_.name_halted(holdings_.halted());
  tell_counters();
  tell_of_correction();
  try {
    if (!leaving_ && changes_.review()) quit_for_change();
  } catch (const std::exception& error) {
    spdlog::warn("it cannot note what has become of a change: {}", error.what());
  }
  review_nodes();
  // One node sees an agreed stop through, unless the process that started the nodes does.
  if (options_.stop_at && !options_.status_fd && leads_first_shard_ && setup_.now() > *options_.stop_at) {
    coordinate_stop(Tag{*options_.stop_at});
  }
  after(100ms, [this] { tick(); });
}

void Node::tell(const Bulletin& bulletin) {
  if (!options_.status_fd) return;
  Bytes frame;
  framing::append_frame(frame, bulletin);
  if (::write(*options_.status_fd, frame.data(), frame.size()) >= 0 || errno != EPIPE) return;
  stay_down();
  quit();
}

void Node::tell_counters() {
  shard::Counters total;
  for (const auto& [number, worker] : workers_) total += worker.counters();
  tell(total);
  if (meter_) meter_->tick(total);
}

void Node::tell_of_correction() {
  const Duration correction = std::chrono::round<std::chrono::milliseconds>(setup_.clock.correction());
  if (correction == Duration{} && std::exchange(corrected_, false))
    spdlog::info("this node's time is that of its host's clock again");
  if (std::chrono::abs(correction) <= setup_.planned.max_skew || std::exchange(corrected_, true)) return;
  spdlog::warn("this node's time is {} {} its host's clock, which has stepped or is behind the logs",
               to_text(std::chrono::abs(correction)), correction > Duration{} ? "ahead of" : "behind");
}

void Node::coordinate_stop(Tag at, std::uint64_t number) {
  if (leaving_ || (coordinator_.valid() && coordinator_.wait_for(0s) == std::future_status::timeout)) return;
  coordinator_ = std::async(std::launch::async, [this, at, number] {
    try {
      const client::StopOptions stop{.at = at,
                                     .at_once = true,
                                     .number = number,
                                     .give_up = give_up_stop_.get_token(),
                                     .identity = identity_of(options_)};
      // Trying again at once keeps the decider from calling it off.
      while (!give_up_stop_.stop_requested()) {
        const client::StopResult result =
            client::stop_federation({own_address(setup_.listen_host, self_.port).text()}, stop);
        for (const std::string& obstacle : result.obstacles) spdlog::warn("at the stop: {}", obstacle);
        if (result.ending != protocol::Ending::called_off || result.obstacles.empty()) return;
        spdlog::warn(
            "the stop waits for that shard to agree. `tagwarden stop --as-outage` ends the nodes without it");
      }
    } catch (const std::exception& error) {
      spdlog::warn("cannot stop the federation: {}", error.what());
    }
  });
}

void Node::on_halted(ShardId shard, const std::string& reason) {
  spdlog::error("shard {} has halted on this node: {}", shard, reason);
  holdings_.note_halt(shard);
  if (holdings_.halted().size() >= holdings_.all().size()) quit();
}

void Node::quit() {
  leaving_ = true;
  for (auto& [number, worker] : workers_) worker.quit();
  after(time_to_quit,
        [this] { exit_without("a worker that is stuck, perhaps in a federate", failure_code()); });
}

void Node::exit_without(const std::string& what, int code) {
  fail_safes_.stop_devices(time_to_retire);
  fail_safes_.await_lines();
  spdlog::error("it exits without {}", what);
  const bool printed = finish_printing();
  logging_.finish();
  if (restarting_) containment_.legacy().restart();
  std::_Exit(printed ? code : failure_code());
}

void Node::after(Duration wait, std::function<void()> action) {
  const auto timer = std::make_shared<net::asio::steady_timer>(loop_.io(), wait);
  timer->async_wait([timer, action = std::move(action)](net::ErrorCode /*never_cancelled*/) { action(); });
}

void Node::worker_ready() {
  loop_.post([this] {
    if (++ready_workers_ <= workers_.size() || leaving_) return;
    spdlog::info("ready on {}:{} with copies of {} shards; the federation's ticket is {}", setup_.listen_host,
                 self_.port, holdings_.all().size() - holdings_.halted().size(),
                 to_ticket(setup_.folder.identity()));
    tell(Ready{});
    if (meter_) meter_->ready();
  });
}

void Node::worker_ended(std::optional<std::string> failure) {
  loop_.post([this, failure = std::move(failure)] {
    --running_workers_;
    if (!failure) return;
    spdlog::error("{}", *failure);
    failed_ = true;
    quit();
  });
}

void Node::shard_serving(ShardId shard, bool serving) {
  if (shard == setup_.stops.decider && !serving) directory_.doubt_names();
  if (shard == 0) loop_.post([this, serving] { leads_first_shard_ = serving; });
}

void Node::shard_halted(ShardId shard, std::string reason) {
  loop_.post([this, shard, reason = std::move(reason)] { on_halted(shard, reason); });
}

// Any new start would shut the other process out in turn, so the service manager must not make one.
void Node::superseded(bool by_earlier) {
  loop_.post([this, by_earlier] {
    // Each shard is claimed by itself, so both may have lost some. Only the earlier gives way.
    if (by_earlier) return restart("since an earlier process of this node has taken a copy's place");
    if (std::exchange(superseded_, true)) return;
    spdlog::error("another process has taken the place of {}, so this one ends", self_.name);
    setup_.folder.set_superseded();
    failed_ = true;
    stay_down();
    quit();
  });
}

void Node::see_stop_through(Tag earliest, std::uint64_t number) {
  loop_.post([this, earliest, number] { coordinate_stop(earliest, number); });
}

}  // namespace

int run(const Options& as_typed) {
  prepare_process(as_typed);
  follow_folders(as_typed);
  static containment::Legacy legacy{as_typed.status_fd};
  const Options options = with_absolute_paths(as_typed);
  Logging logging{options.name, options.quiet};
  if (const ChangeResult result = finish_pending_change(options, legacy); result != ChangeResult::not_begun) {
    logging.finish();
    if (result == ChangeResult::refused) legacy.restart();
    if (options.status_fd) return exit_after_change;
    legacy.note_request();
    legacy.restart();
  }
  containment::Trap::prepare(legacy);
  std::optional<int> code;
  int failure = 0;
  try {
    Node node{options, legacy, logging};
    code = node.run();
    failure = node.failure_code();
  } catch (...) {
    containment::stop_heeding_dismissal();
    throw;
  }
  if (code) containment::stop_heeding_dismissal();
  const bool printed = finish_printing();
  const bool logged = logging.finish();
  if (!code) legacy.restart();
  if (printed && logged && !legacy.tainted()) return *code;
  // Static objects may be in use or in any state, so their destructors must not run.
  std::_Exit(printed ? *code : failure);
}

}  // namespace tw::node
