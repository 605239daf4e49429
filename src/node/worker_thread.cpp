#include "node/worker_thread.hpp"

#include <pthread.h>

#include "base/random.hpp"
#include "base/text.hpp"
#include "net/flow.hpp"
#include "node/logging.hpp"
#include "os/priority.hpp"
#include "skew/text.hpp"
#include "storage/file_shelf.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;

std::uint32_t position_in(const ShardSpec& shard, FederateId id) {
  const auto found = std::ranges::find(shard.federates, id, &FederateSpec::id);
  return found == shard.federates.end() ? none : static_cast<std::uint32_t>(found - shard.federates.begin());
}

void name_thread(const std::string& name) { ::pthread_setname_np(::pthread_self(), name.c_str()); }

}  // namespace

WorkerThread::WorkerThread(const Surroundings& surroundings, std::uint32_t number)
    : around_(surroundings),
      self_{around_.station.node, number},
      transport_(loop_, around_.station, number, *this, net::flow_of),
      shim_(transport_, self_.node),
      clock_(around_.station.origin),
      shelf_(storage::open_shelf(around_.folder.path())),
      worker_(std::in_place, self_, around_.catalog, *shelf_, clock_, shim_,
              static_cast<shard::Observer&>(*this)) {}

WorkerThread::~WorkerThread() { quit(); }

void WorkerThread::open(const ShardSpec& spec) {
  folder::OpenedLog opened;
  try {
    opened = open_log(spec);
  } catch (const storage::Damaged& damage) {
    if (spec.copies.size() == 1) throw;
    opened = replace_log(spec, damage.what());
  }
  if (around_.options.vouch && opened.origin == replication::Origin::restarted) {
    opened.origin = replication::Origin::vouched;
  }
  if (around_.containment.legacy().kept(spec.id) && opened.origin == replication::Origin::restarted) {
    opened.origin = replication::Origin::kept;
  }
  copies_[spec.id] = {&spec, std::move(opened),
                      std::make_unique<IncidentFolder>(around_.folder, spec, [this] { loop_.wake(); })};
  recorder_.add(spec);
  realtime_ = realtime_ || (spec.realtime && around_.options.realtime);
}

folder::OpenedLog WorkerThread::open_log(const ShardSpec& spec) {
  const auto on_thread_start = [realtime = spec.realtime && around_.options.realtime,
                                id = spec.id](storage::Lane lane) {
    const bool syncs = lane == storage::Lane::sync;
    name_thread(fmt::format("{} {}", syncs ? "sync" : "disk", id));
    if (realtime && syncs) os::set_priority(os::Priority::sync);
  };
  return around_.folder.open_log(spec.id, {.wake = [this] { loop_.wake(); }}, on_thread_start);
}

folder::OpenedLog WorkerThread::replace_log(const ShardSpec& spec, const std::string& damage) {
  spdlog::warn("shard {}: {}. The log is set aside in {}, and the other copies will refill it", spec.id,
               damage, around_.folder.set_log_aside(spec.id).string());
  return open_log(spec);
}

/// This waits for the disk on the worker's thread, which is a fair price for something so rare.
void WorkerThread::restart_damaged_copies() {
  for (const ShardId id : std::exchange(damaged_, {})) {
    Copy& copy = copies_.at(id);
    const std::string damage = copy.opened.log->failure().value();
    copy.opened.log.reset();
    copy.opened = replace_log(*copy.spec, damage);
    add(copy);
    conditions_until_ = Time::min();  // The new copy has to be told of any lags.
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
    for (const auto& [id, copy] : copies_) all[id] = worker_->status(id, brief);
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
  name_thread(fmt::format("worker {}", self_.worker));
  std::optional<std::string> failure;
  const containment::Containment::Guard guard{around_.containment};
  try {
    if (!around_.options.releases.empty()) releases_.emplace(around_.options.releases);
    for (const auto& [id, copy] : copies_) add(copy);
    around_.overseer.worker_ready();
    loop();
    for (const auto& [id, copy] : copies_) {
      if (worker_->has_joined(id)) around_.containment.legacy().keep(id);
    }
    const std::lock_guard lock{counters_mutex_};
    counters_ = worker_->counters();
  } catch (const std::exception& error) {
    failure = error.what();
  }
  worker_.reset();
  ended_ = true;
  around_.overseer.worker_ended(std::move(failure));
}

void WorkerThread::add(const Copy& copy) {
  const Options& options = around_.options;
  shard::ReplicaOptions replica{.origin = copy.opened.origin,
                                .seed = random_number(),
                                .resume_at = options.resume_at,
                                .stopped_at = options.stopped_at};
  replica.incidents = copy.incidents.get();
  if (options.stop_at) replica.stop_at = Tag{*options.stop_at};
  for (const WorkerAddress holder : copy.spec->copies)
    replica.node_names.push_back(around_.station.cluster.nodes[holder.node].name);
  worker_->add(*copy.spec, *copy.opened.log, replica);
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
    for (const auto& [id, copy] : copies_) {
      const std::uint32_t federate = position_in(*copy.spec, overdue);
      if (federate != none) worker_->bar(id, federate, reason);
    }
    loop_.wake();
  }
  for (const containment::Verdict& verdict : containment::Containment::Guard::take_verdicts()) {
    for (const auto& [id, copy] : copies_) {
      const std::uint32_t federate = position_in(*copy.spec, verdict.federate);
      if (federate == none) continue;
      spdlog::error("{} was stopped at {}: {}", copy.spec->federates[federate].name,
                    containment::locate(verdict.place), verdict.reason);
      worker_->bar(id, federate, verdict.reason);
      // The shard's other copies may have met the same fate, and they should not all be away at once.
      const auto turn = std::ranges::find(copy.spec->copies, self_) - copy.spec->copies.begin();
      around_.overseer.memory_suspect(1s + turn * 2s);
      loop_.wake();
    }
  }
}

/// Only the pairs that talk when all is well. The rest connect when leadership moves.
void WorkerThread::connect_ahead(const ShardSpec& spec) {
  const auto connect = [&](WorkerAddress peer) {
    if (peer.node != self_.node) transport_.keep_connected(peer);
  };
  for (const WorkerAddress copy : spec.copies) connect(copy);
  if (spec.copies.front() != self_) return;
  for (const OutboundLinkSpec& link : spec.outbound) connect(link.copies.front());
  for (const InboundLinkSpec& link : spec.inbound) connect(link.copies.front());
}

void WorkerThread::loop() {
  if (realtime_ && !os::set_priority(os::Priority::worker)) {
    spdlog::info("real-time priority is not permitted here, so deadlines will be kept less closely");
    realtime_ = false;
  }
  Duration longest_nap = copies_.empty() ? Duration{} : forever;
  for (const auto& [id, copy] : copies_) longest_nap = std::min(longest_nap, copy.spec->commit_spacing / 3);
  os::PriorityGovernor governor;
  bool raised = realtime_;
  Duration woke = clock_.monotonic();
  Duration published{};
  while (true) {
    loop_.receive();
    if (quitting_) return;
    restart_damaged_copies();
    rehearse_faults();
    const Duration rest = worker_->poll();
    heed_verdicts();
    const Duration polled = clock_.monotonic();
    const Duration until_fault = rehearse_faults();
    const Duration until_packet = transport_.flush();
    if (retiring_ && worker_->retired()) return;

    if (!recovered_)
      recovered_ =
          std::ranges::all_of(copies_, [this](auto& copy) { return worker_->has_joined(copy.first); });
    if (polled - published > 100ms) {
      publish_counters();
      published = polled;
    }
    const Duration flushed = clock_.monotonic();
    const Duration sleep = std::min({rest, until_fault, until_packet}) - (flushed - polled);
    // A wake-up costs more than most frames do, and costs their sender too. So frames are left to gather.
    const Duration nap = std::clamp(sleep, Duration{}, longest_nap);
    std::this_thread::sleep_for(nap);
    loop_.sleep(sleep - nap);
    const Duration worked = flushed - std::exchange(woke, sleep > Duration{} ? clock_.monotonic() : flushed);
    if (realtime_ && governor.account(worked, woke - flushed) != raised) {
      raised = !raised;
      os::set_priority(raised ? os::Priority::worker : os::Priority::normal);
    }
  }
}

/// Returns how soon it must be called again.
Duration WorkerThread::rehearse_faults() {
  if (around_.faults.empty()) return forever;
  const Time now = clock_.unskewed();
  if (now < conditions_until_) return conditions_until_ == forever ? forever : conditions_until_ - now;
  const Conditions conditions = conditions_at(around_.faults, self_.node, now);
  conditions_until_ = conditions.until;
  clock_.set_skew(conditions.skew);
  set_lags(now);
  transport_.impair({.delay = conditions.delay, .loss = conditions.loss});
  for (const WorkerAddress peer : shim_.set_cut(conditions.cut)) worker_->on_peer_connected(peer);
  return {};
}

void WorkerThread::set_lags(Time now) {
  std::map<std::pair<ShardId, std::uint32_t>, Duration> lags;
  for (const Fault& fault : around_.faults) {
    for (const Placement& place : fault.late) {
      if (!copies_.contains(place.shard)) continue;
      lags[{place.shard, place.federate}] += fault.active_at(now) ? fault.amount : Duration{};
    }
  }
  for (const auto& [place, lag] : lags) worker_->set_lag(place.first, place.second, lag);
}

void WorkerThread::publish_counters() {
  if (const std::unique_lock lock{counters_mutex_, std::try_to_lock}) counters_ = worker_->counters();
  recorder_.publish(net::monotonic(), worker_->counters(),
                    [this](ShardId id) { return worker_->status(id, false); });
}

void WorkerThread::on_peer_frame(WorkerAddress from, ByteView frame) {
  if (shim_.admits(from)) worker_->on_peer_frame(from, frame);
}

void WorkerThread::on_client_frame(shard::ClientId client, ShardId shard, ByteView frame,
                                   const protocol::Permit& permit) {
  worker_->on_client_frame(client, shard, frame, permit);
}

void WorkerThread::on_client_closed(shard::ClientId client, ShardId shard) {
  worker_->on_client_closed(client, shard);
}

void WorkerThread::released(const ShardSpec& shard, std::uint32_t federate, Tag tag) {
  const Time now = clock_.unskewed();
  recorder_.released(shard, federate, now - tag.time);
  if (!releases_) return;
  try {
    releases_->record({shard.id, federate, tag.time, now});
  } catch (const std::exception& error) {
    spdlog::warn("release times are no longer recorded, so the report will count misses: {}", error.what());
    releases_.reset();
  }
}

void WorkerThread::timed_out(const ShardSpec& shard, const history::Timeout& timeout) {
  ++recorder_.of_class(shard, timeout.federate).timeouts;
}

void WorkerThread::tardy(const ShardSpec& shard, const history::Tardy& tardy) {
  ++recorder_.of_class(shard, tardy.federate).tardy.at(static_cast<std::size_t>(tardy.verdict));
}

void WorkerThread::overran(const ShardSpec& shard, const history::Overrun& overrun) {
  ++recorder_.of_class(shard, overrun.federate).overruns.at(static_cast<std::size_t>(overrun.cause));
}

void WorkerThread::serving(const ShardSpec& shard, bool serving) {
  spdlog::info("{} shard {}", serving ? "leads" : "no longer leads", shard.id);
  around_.overseer.shard_serving(shard.id, serving);
}

void WorkerThread::stop_requested(const ShardSpec& shard, std::uint32_t federate) {
  spdlog::info("{} asks the federation to stop", shard.federates[federate].name);
  around_.overseer.stop_requested();
}

void WorkerThread::quarantined(const ShardSpec& shard, const history::Quarantine& quarantine) {
  spdlog::error("{} is quarantined at {}: {}", shard.federates[quarantine.federate].name,
                to_text(quarantine.tag), quarantine.reason);
}

void WorkerThread::unbarred(const ShardSpec& shard, std::uint32_t federate) {
  around_.containment.legacy().pardon(shard.federates[federate].id);
}

void WorkerThread::warn(const ShardSpec& shard, const std::string& text) {
  spdlog::warn("shard {}: {}", shard.id, text);
}

void WorkerThread::clock_alarm(const skew::Alarm& alarm) {
  const Cluster& cluster = around_.station.cluster;
  spdlog::log(alarm.raised ? spdlog::level::warn : spdlog::level::info,
              "{}: {} is {} this host, {} max_skew of {}", alarm.raised ? "clock alarm" : "clock alarm over",
              cluster.nodes.at(alarm.peer.node).name, skew::to_text(alarm.peer.offset),
              alarm.raised ? "past" : "within", to_text(cluster.max_skew));
}

void WorkerThread::clock_far_off(bool far_off) {
  if (!far_off) return spdlog::info("this host's clock is near its peers' again, so it goes back to work");
  spdlog::error(
      "this host's clock is more than {} from most of its peers', so it does no work until that is set right",
      to_text(skew::far_off));
}

void WorkerThread::halted(const ShardSpec& shard, const std::string& reason) {
  if (shard.copies.size() == 1 || !copies_.at(shard.id).opened.log->damaged()) {
    return around_.overseer.shard_halted(shard.id, reason);
  }
  damaged_.insert(shard.id);
  loop_.wake();
}

}  // namespace tw::node
