#include "node/worker_thread.hpp"

#include "base/random.hpp"
#include "link/search.hpp"
#include "model/heir_timing.hpp"
#include "model/node_map.hpp"
#include "net/flow.hpp"
#include "node/logging.hpp"
#include "node/process_setup.hpp"
#include "os/locale.hpp"
#include "os/priority.hpp"
#include "storage/file_shelf.hpp"
#include "storage/followed_folders.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;

const Time process_started = os::wall_time();

std::uint32_t position_in(const ShardSpec& shard, FederateId id) {
  const auto found = std::ranges::find(shard.federates, id, &FederateSpec::id);
  return found == shard.federates.end() ? none : static_cast<std::uint32_t>(found - shard.federates.begin());
}

/// About what a thread's ticks go through, with the entries that its logs keep at hand. On small pages, most
/// of its misses of the cache would miss the page tables too (journal/cold-memory.md).
std::size_t busy_bytes_of(const StoredCopies& copies) {
  constexpr std::size_t bytes_per_federate = std::size_t{16} << 10U;
  std::size_t federates = 0;
  for (const auto& [id, copy] : copies.all())
    federates += copy.spec->realtime ? copy.spec->federates.size() : 0;
  return federates * bytes_per_federate;
}

}  // namespace

WorkerThread::WorkerThread(const Surroundings& surroundings, std::uint32_t number)
    : around_(surroundings),
      self_{around_.station.node, number},
      transport_(loop_, around_.station, number, *this, net::flow_of),
      clock_(around_.station.origin - around_.options.ahead),
      shelf_(storage::open_shelf(around_.folder.path())),
      worker_(std::in_place, self_, around_.catalog, *shelf_, clock_, around_.clock, rehearsal_.network(),
              witness_, static_cast<shard::Lodging*>(this)) {
  if (!around_.options.bookmarks.empty()) bookmarks_.emplace(around_.options.bookmarks);
}

WorkerThread::~WorkerThread() { quit(); }

void WorkerThread::open(const ShardSpec& spec) {
  copies_.open(spec);
  witness_.recorder().add(spec);
  want_priority_for(spec);
}

void WorkerThread::stand_by(const ShardSpec& spec) {
  worker_->stand_by(spec);
  want_priority_for(spec);
}

void WorkerThread::want_priority_for(const ShardSpec& spec) {
  wants_priority_ = wants_priority_ || (spec.realtime && around_.options.realtime);
}

void WorkerThread::ask_for_priority() {
  if (!wants_priority_ || std::exchange(has_asked_for_priority_, true)) return;
  if (!priority_.raise())
    spdlog::info("real-time priority is not permitted here, so deadlines will be kept less closely");
}

void WorkerThread::follow_nodes(std::vector<const ShardSpec*> spares) {
  loop_.post([this, nodes = around_.station.nodes.get(), spares = std::move(spares)] {
    nodes_ = nodes;
    for (const ShardSpec* spare : spares) stand_by(*spare);
    worker_->follow_nodes();
    transport_.keep_none_connected();
    for (const auto& [id, copy] : copies_.all()) connect_ahead(*copy.spec, copy.opened.log->ballot().places);
  });
}

std::uint64_t WorkerThread::free_bytes() const {
  std::error_code failure;
  const std::filesystem::space_info space =
      std::filesystem::space(storage::present_path(around_.folder.path()), failure);
  return failure ? 0 : space.available;
}

void WorkerThread::take(const ShardSpec& planned, std::uint32_t copy) {
  spdlog::info("shard {}: this node is given a copy", planned.id);
  move_logs(planned, [this, &planned, copy] { return copies_.make(planned, copy); });
}

void WorkerThread::give_up(const ShardSpec& planned) {
  spdlog::info("shard {}: its copy has moved to another node, so its log here is deleted", planned.id);
  witness_.recorder().remove(planned.id);
  damaged_.erase(planned.id);
  shortages_.forget(planned.id);
  crash_series_.forget(planned.id);
  const auto stored = std::make_shared<StoredCopy>(copies_.extract(planned.id));
  move_logs(planned, [this, id = planned.id, stored] {
    *stored = {};
    around_.holdings.give_up(id);
    return std::nullopt;
  });
}

void WorkerThread::move_logs(const ShardSpec& planned, std::function<std::optional<StoredCopy>()> job) {
  moving_[&planned] = std::async(std::launch::async, [job = std::move(job)] {
    os::set_priority(os::Priority::normal);
    return job();
  });
}

void WorkerThread::finish_moves() {
  std::erase_if(moving_, [this](auto& move) { return !move.second.valid(); });
  for (auto& [planned, outcome] : moving_) {
    if (outcome.wait_for(0s) != std::future_status::ready) continue;
    std::optional<StoredCopy> made;
    try {
      made = outcome.get();
    } catch (const std::exception& error) {
      spdlog::warn("shard {}: its copy could not be moved: {}", planned->id, error.what());
    }
    if (!made) {
      worker_->stand_by(*planned);
      continue;
    }
    witness_.recorder().add(*planned);
    add(copies_.insert(std::move(*made)));
    rehearsal_.repeat();
  }
}

/// This waits for the disk on the worker's thread, which is a fair price for something so rare.
void WorkerThread::restart_halted_copies() {
  for (const ShardId id : shortages_.take_due(clock_.monotonic())) {
    add(copies_.reopen(id));
    rehearsal_.repeat();
  }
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

void WorkerThread::vouch(ShardId shard) {
  loop_.post([this, shard] { worker_->vouch(shard); });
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
  os::keep_c_locale();
  std::optional<std::string> failure;
  const containment::Containment::Guard guard{around_.containment, false, [this] { loop_.wake(); }};
  try {
    back_heap_with_huge_pages(busy_bytes_of(copies_));
    witness_.start();
    for (const auto& [id, copy] : copies_.all()) add(copy);
    around_.overseer.worker_ready();
    loop();
    copies_.let_settle();
    for (const auto& [id, copy] : copies_.all()) {
      if (worker_->has_joined(id)) copies_.hand_down(id);
    }
    {
      const std::lock_guard lock{counters_mutex_};
      counters_ = worker_->counters();
    }
    worker_.reset();
    crash_series_.find_the_rest(copies_, *shelf_, clock_, witness_);
  } catch (const std::exception& error) {
    failure = error.what();
  }
  worker_.reset();
  ended_ = true;
  around_.overseer.worker_ended(std::move(failure));
}

void WorkerThread::add(const StoredCopy& copy) {
  const Options& options = around_.options;
  shard::ReplicaOptions replica{.origin = copy.opened.origin,
                                .seed = random_number(),
                                .process_started = process_started,
                                .stop_plan = around_.stops,
                                .resume_at = options.resume_at};
  replica.incidents = copy.incidents.get();
  replica.codes = &around_.codes;
  if (bookmarks_) replica.bookmarks = &*bookmarks_;
  if (options.stop_at) replica.stop_at = Tag{*options.stop_at};
  replica.copy = copy.copy;
  replica.may_lead = around_.station.spec_of(self_.node).leads;
  if (around_.boot_marks != nullptr) replica.boot_mark = around_.boot_marks->of(copy.spec->id);
  worker_->add(*copy.spec, *copy.opened.log, replica);
  worker_->set_drained(drained_);
  connect_ahead(*copy.spec, copy.opened.log->ballot().places);
  for (const containment::Verdict& verdict : around_.containment.legacy().verdicts()) {
    const std::uint32_t federate = position_in(*copy.spec, verdict.federate);
    if (federate != none)
      worker_->bar(copy.spec->id, federate, {describe(verdict.offence), true, verdict.occasion},
                   verdict.date);
  }
}

void WorkerThread::heed_verdicts() {
  if (const std::optional<containment::Verdict> loss = containment::Party::take_loss()) {
    for (const auto& [id, copy] : copies_.all()) {
      const std::uint32_t federate = position_in(*copy.spec, loss->federate);
      if (federate == none) continue;
      spdlog::error("a thread that {} started was stopped at {}: {}", copy.spec->federates[federate].name,
                    containment::locate(loss->place), loss->reason);
    }
    around_.overseer.memory_suspect({});
  }
  for (const containment::Verdict& verdict : containment::Containment::Guard::take_verdicts()) {
    for (const auto& [id, copy] : copies_.all()) {
      const std::uint32_t federate = position_in(*copy.spec, verdict.federate);
      if (federate == none) continue;
      spdlog::error("{} was stopped at {}: {}", copy.spec->federates[federate].name,
                    containment::locate(verdict.place), verdict.reason);
      worker_->bar(id, federate, {verdict.reason, true, verdict.occasion});
      if (verdict.occasion == order::Occasion::other)
        crash_series_.note(*copy.spec, copy.spec->federates[federate], verdict);
      around_.overseer.memory_suspect({});
      loop_.wake();
    }
  }
}

/// Only the pairs that talk when all is well, or once one heir has taken over. The rest connect when they
/// must, and stay connected if a takeover that cannot wait may need them.
void WorkerThread::connect_ahead(const ShardSpec& spec, const Places& places) {
  const auto connect = [&](WorkerAddress peer) {
    if (peer.node != self_.node) transport_.keep_connected(peer);
  };
  for (std::size_t copy = 0; copy < spec.copies.size(); ++copy) connect(holder_of(spec.copies, places, copy));
  const auto keep_open = [this](const Sites& sites) {
    for (const WorkerAddress peer : sites.all()) transport_.keep_open(peer);
  };
  const Sites own = nodes_->sites_of(spec.id, spec.copies);
  keep_open(own);
  const bool may_be_heir = heir_timing(spec).wait > Duration{};
  const auto prepare_link = [&](const Sites& far, bool can_wait) {
    if (own.homes.front() == self_ || (may_be_heir && !can_wait)) connect(far.homes.front());
    if (!can_wait) keep_open(far);
  };
  for (const OutboundLinkSpec& out : spec.outbound)
    prepare_link(nodes_->sites_of(out.to, out.copies), link::calls_one_copy(out));
  for (const InboundLinkSpec& in : spec.inbound)
    prepare_link(nodes_->sites_of(in.from, in.copies), link::calls_one_copy(spec));
}

Duration WorkerThread::longest_nap() const {
  Duration nap = copies_.all().empty() ? Duration{} : forever;
  for (const auto& [id, copy] : copies_.all()) nap = std::min(nap, copy.spec->commit_spacing / 3);
  return nap;
}

void WorkerThread::loop() {
  Duration woke = clock_.monotonic();
  Duration published{};
  while (true) {
    ask_for_priority();
    loop_.receive();
    transport_.receive();
    if (around_.snapshots.was_resumed()) {
      // The logger's thread would not get to it.
      std::fputs("this machine has been resumed from a snapshot or migrated, so the node starts again\n",
                 stderr);
      around_.containment.legacy().restart();
    }
    if (quitting_) return;
    restart_halted_copies();
    finish_moves();
    rehearsal_.poll(*worker_, copies_);
    worker_->set_crowded(crowding_.is_crowded(woke) || priority_.is_host_full());
    const Duration rest = worker_->poll();
    heed_verdicts();
    const Duration polled = clock_.monotonic();
    const Duration until_fault = rehearsal_.poll(*worker_, copies_);
    const Duration until_packet = transport_.flush();
    witness_.end_turn();
    if (retiring_ && worker_->retired()) return;

    if (!recovered_)
      recovered_ = std::ranges::all_of(copies_.all(), [this](auto& copy) {
        return worker_->has_joined(copy.first) || worker_->has_halted(copy.first);
      });
    if (polled - published > 100ms) {
      publish_counters();
      published = polled;
    }
    const Duration flushed = clock_.monotonic();
    const Duration sleep = std::min({rest, until_fault, until_packet, shortages_.until_due(polled),
                                     moving_.empty() ? forever : 5ms}) -
                           (flushed - polled);
    // A wake-up costs more than most frames do, and costs their sender too. So frames are left to gather.
    const Duration nap = std::clamp(sleep, Duration{}, longest_nap());
    std::this_thread::sleep_for(nap);
    if (transport_.may_sleep(worker_->has_no_cycle_before(flushed + sleep))) loop_.sleep(sleep - nap);
    const Duration worked = flushed - std::exchange(woke, sleep > Duration{} ? clock_.monotonic() : flushed);
    priority_.account(worked, woke - flushed);
  }
}

protocol::ShardStatus WorkerThread::status(ShardId shard, bool brief) {
  protocol::ShardStatus status = worker_->status(shard, brief);
  status.standing.devices = around_.overseer.device_faults().in(shard);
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
    const std::optional<Duration> rest = shortages_.on_halted(shard.id, reason, clock_.monotonic());
    if (!rest) return around_.overseer.shard_halted(shard.id, reason);
    return spdlog::error("shard {} has halted on this node, and starts again in {} s: {}", shard.id,
                         *rest / 1s, reason);
  }
  damaged_.insert(shard.id);
  loop_.wake();
}

}  // namespace tw::node
