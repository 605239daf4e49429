#include "node/worker_thread.hpp"

#include "base/random.hpp"
#include "net/datagram/flow.hpp"
#include "node/logging.hpp"
#include "order/state.hpp"
#include "os/priority.hpp"
#include "storage/file_shelf.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;

std::uint32_t position_in(const ShardSpec& shard, FederateId id) {
  const auto found = std::ranges::find(shard.federates, id, &FederateSpec::id);
  return found == shard.federates.end() ? none : static_cast<std::uint32_t>(found - shard.federates.begin());
}

}  // namespace

WorkerThread::WorkerThread(const Surroundings& surroundings, std::uint32_t number)
    : around_(surroundings),
      self_{around_.station.node, number},
      transport_(loop_, around_.station, number, *this, net::flow_of),
      clock_(around_.station.origin - around_.options.ahead),
      shelf_(storage::open_shelf(around_.folder.path())),
      worker_(std::in_place, self_, around_.catalog, *shelf_, clock_, around_.clock, around_.atlas,
              rehearsal_.network(), witness_) {
  if (!around_.options.bookmarks.empty()) bookmarks_.emplace(around_.options.bookmarks);
}

WorkerThread::~WorkerThread() { quit(); }

bool WorkerThread::open(const ShardSpec& spec, const Roster& roster, bool at_start) {
  std::optional<StoredCopy> copy = copies_.open(spec, roster, at_start);
  if (!copy) return false;
  if (at_start) {
    keep(std::move(*copy));
    return true;
  }
  order::check_types(spec, around_.catalog);
  loop_.post([this, opened = std::move(*copy)]() mutable {
    add(keep(std::move(opened)));
    rehearsal_.repeat();
  });
  return true;
}

const StoredCopy& WorkerThread::keep(StoredCopy copy) {
  witness_.recorder().add(*copy.spec);
  return copies_.insert(std::move(copy));
}

bool WorkerThread::drop(ShardId shard) {
  const auto dropped = std::make_shared<std::promise<StoredCopy>>();
  std::future<StoredCopy> copy = dropped->get_future();
  loop_.post([this, shard, dropped] {
    worker_->remove(shard);
    witness_.recorder().remove(shard);
    damaged_.erase(shard);
    dropped->set_value(copies_.extract(shard));
  });
  while (copy.wait_for(10ms) != std::future_status::ready) {
    if (ended_) return false;
  }
  copy.get();  // Closing it waits for the disk.
  return true;
}

void WorkerThread::follow_moves() {
  loop_.post([this] {
    for (const auto& [id, copy] : copies_.all()) connect_ahead(*copy.spec);
  });
}

/// This waits for the disk on the worker's thread, which is a fair price for something so rare.
void WorkerThread::restart_damaged_copies() {
  for (const ShardId id : std::exchange(damaged_, {})) {
    add(copies_.replace(id));
    rehearsal_.repeat();
  }
}

void WorkerThread::start() {
  thread_ = std::jthread{[this] { run(); }};
}

void WorkerThread::retire() {
  loop_.post([this] {
    worker_->retire();
    retiring_ = true;
  });
}

void WorkerThread::set_drained(bool drained) {
  loop_.post([this, drained] { worker_->set_drained(drained_ = drained); });
}

std::future<std::map<ShardId, protocol::ShardStatus>> WorkerThread::ask_status(bool brief) {
  const auto answer = std::make_shared<std::promise<std::map<ShardId, protocol::ShardStatus>>>();
  auto future = answer->get_future();
  loop_.post([this, brief, answer] {
    std::map<ShardId, protocol::ShardStatus> all;
    for (const auto& [id, copy] : copies_.all()) all[id] = status(id, brief);
    answer->set_value(std::move(all));
  });
  return future;
}

void WorkerThread::quit() {
  loop_.post([this] { quitting_ = true; });
}

shard::Counters WorkerThread::counters() const {
  const std::lock_guard lock{counters_mutex_};
  return counters_;
}

void WorkerThread::run() {
  ::pthread_setname_np(::pthread_self(), fmt::format("worker {}", self_.worker).c_str());
  std::optional<std::string> failure;
  const containment::Containment::Guard guard{around_.containment};
  try {
    // Calls into Python take turns anyway, and are promised one thread.
    if (self_.worker != around_.station.cluster.nodes[self_.node].python_worker()) {
      side_.emplace(around_.containment, fmt::format("side {}", self_.worker), [this](auto verdicts) {
        loop_.post(
            [this, more = std::move(verdicts)] { std::ranges::copy(more, std::back_inserter(verdicts_)); });
      });
    }
    witness_.start();
    for (const auto& [id, copy] : copies_.all()) add(copy);
    around_.overseer.worker_ready();
    loop();
    for (const auto& [id, copy] : copies_.all()) {
      if (worker_->has_joined(id)) around_.containment.legacy().keep(id);
    }
    const std::lock_guard lock{counters_mutex_};
    counters_ = worker_->counters();
  } catch (const std::exception& error) {
    failure = error.what();
  }
  worker_.reset();
  side_.reset();
  ended_ = true;
  around_.overseer.worker_ended(std::move(failure));
}

void WorkerThread::add(const StoredCopy& copy) {
  const Options& options = around_.options;
  shard::ReplicaOptions replica{.origin = copy.opened.origin,
                                .seed = random_number(),
                                .resume_at = options.resume_at,
                                .stopped_at = options.stopped_at};
  replica.incidents = copy.incidents.get();
  replica.codes = &around_.codes;
  if (side_) replica.long_work.side = &*side_;
  if (bookmarks_) replica.bookmarks = &*bookmarks_;
  if (options.stop_at) replica.stop_at = Tag{*options.stop_at};
  worker_->add(*copy.spec, copy.roster, *copy.opened.log, replica);
  worker_->set_drained(drained_);
  connect_ahead(*copy.spec);
  for (const containment::Verdict& verdict : around_.containment.legacy().verdicts()) {
    const std::uint32_t federate = position_in(*copy.spec, verdict.federate);
    if (federate != none) worker_->bar(copy.spec->id, federate, describe(verdict.offence));
  }
}

void WorkerThread::heed_verdicts() {
  // This copy may have lost the lead while the call ran, and must not run it again when it next leads.
  for (const auto& [overdue, reason] : std::exchange(order::overdue, {})) {
    for (const auto& [id, copy] : copies_.all()) {
      const std::uint32_t federate = position_in(*copy.spec, overdue);
      if (federate != none) worker_->bar(id, federate, reason);
    }
    loop_.wake();
  }
  std::ranges::copy(containment::Containment::Guard::take_verdicts(), std::back_inserter(verdicts_));
  for (const containment::Verdict& verdict : std::exchange(verdicts_, {})) {
    for (const auto& [id, copy] : copies_.all()) {
      const std::uint32_t federate = position_in(*copy.spec, verdict.federate);
      if (federate == none) continue;
      spdlog::error("{} was stopped at {}: {}", copy.spec->federates[federate].name,
                    containment::locate(verdict.place), verdict.reason);
      worker_->bar(id, federate, verdict.reason);
      // The shard's other copies may have met the same fate, and they should not all be away at once.
      const auto turn = copy.roster.copy_on(self_.node);
      around_.overseer.memory_suspect(1s + turn * 2s);
      loop_.wake();
    }
  }
}

/// The pairs that talk when all is well, and those that must talk at once if a node with deadlines fails.
/// The rest connect when leadership moves.
void WorkerThread::connect_ahead(const ShardSpec& spec) {
  const auto connect = [&](WorkerAddress peer) {
    if (peer.node != self_.node) transport_.keep_connected(peer);
  };
  const auto holders_of = [this](ShardId shard, const std::vector<WorkerAddress>& planned) {
    const Roster roster = around_.atlas.find(shard);
    return roster.version > 0 ? roster.addresses() : planned;
  };
  const std::vector<WorkerAddress> own = holders_of(spec.id, spec.copies);
  std::ranges::for_each(own, connect);
  const bool leads = own.front() == self_;
  if (!leads && (!spec.realtime || spec.pinned)) return;
  const auto connect_link = [&](const std::vector<WorkerAddress>& copies) {
    connect(copies.front());
    // The two shards lose their leaders together.
    if (!leads && copies.front().node == own.front().node) std::ranges::for_each(copies, connect);
  };
  for (const OutboundLinkSpec& link : spec.outbound) connect_link(holders_of(link.to, link.copies));
  for (const InboundLinkSpec& link : spec.inbound) connect_link(holders_of(link.from, link.copies));
}

void WorkerThread::loop() {
  if (realtime_ && !os::set_priority(os::Priority::worker)) {
    spdlog::info("real-time priority is not permitted here, so deadlines will be kept less closely");
    realtime_ = false;
  }
  os::PriorityGovernor governor;
  bool raised = realtime_;
  Duration woke = clock_.monotonic();
  Duration published{};
  while (true) {
    loop_.receive();
    if (quitting_) return;
    restart_damaged_copies();
    rehearsal_.poll(*worker_, copies_);
    const Duration rest = worker_->poll();
    heed_verdicts();
    const Duration polled = clock_.monotonic();
    const Duration until_fault = rehearsal_.poll(*worker_, copies_);
    const Duration until_packet = transport_.flush();
    witness_.flush();
    if (retiring_ && worker_->retired()) return;

    if (!recovered_)
      recovered_ =
          std::ranges::all_of(copies_.all(), [this](auto& copy) { return worker_->has_joined(copy.first); });
    if (polled - published > 100ms) {
      publish_counters();
      published = polled;
    }
    const Duration flushed = clock_.monotonic();
    const Duration sleep = std::min({rest, until_fault, until_packet}) - (flushed - polled);
    const Duration nap =
        std::max(Duration{}, std::min(sleep, worker_->gathering_time() - (flushed - polled)));
    std::this_thread::sleep_for(nap);
    loop_.sleep(sleep - nap);
    const Duration worked = flushed - std::exchange(woke, sleep > Duration{} ? clock_.monotonic() : flushed);
    if (realtime_ && governor.account(worked, woke - flushed) != raised) {
      raised = !raised;
      os::set_priority(raised ? os::Priority::worker : os::Priority::normal);
    }
  }
}

protocol::ShardStatus WorkerThread::status(ShardId shard, bool brief) {
  protocol::ShardStatus status = worker_->status(shard, brief);
  if (status.hop) transport_.measure_crossing(*copies_.all().at(shard).spec, *status.hop);
  return witness_.recorder().complete(shard, std::move(status), net::monotonic());
}

void WorkerThread::publish_counters() {
  if (const std::unique_lock lock{counters_mutex_, std::try_to_lock}) counters_ = worker_->counters();
  witness_.recorder().publish(net::monotonic(), worker_->counters(),
                              [this](ShardId id) { return status(id, false); });
}

void WorkerThread::on_peer_frame(WorkerAddress from, ByteView frame) {
  if (rehearsal_.network().admits(from)) worker_->on_peer_frame(from, frame);
}

void WorkerThread::on_client_frame(shard::ClientId client, ShardId shard, ByteView frame,
                                   const protocol::Permit& permit) {
  worker_->on_client_frame(client, shard, frame, permit);
}

void WorkerThread::on_client_closed(shard::ClientId client, ShardId shard) {
  worker_->on_client_closed(client, shard);
}

void WorkerThread::on_halted(const ShardSpec& shard, const std::string& reason) {
  if (shard.copies.size() == 1 || !copies_.all().at(shard.id).opened.log->damaged()) {
    return around_.overseer.shard_halted(shard.id, reason);
  }
  damaged_.insert(shard.id);
  loop_.wake();
}

}  // namespace tw::node
