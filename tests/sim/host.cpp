#include "sim/host.hpp"

#include "base/error.hpp"
#include "replication/membership.hpp"
#include "shard/incidents/incident_store.hpp"
#include "sim/charged_code.hpp"
#include "sim/charged_log.hpp"
#include "sim/side_jobs.hpp"

namespace tw::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration booted_before = 1h;
/// Even where work is free, a thread that never rests must still let time pass.
constexpr Duration turn = 2us;
/// So that a job that runs until its quantum is over does end.
constexpr Duration monotonic_reading = 100ns;
constexpr Duration short_span = 50us;
constexpr Duration noticeable_wait = 900us;
constexpr Duration longest_stretch_for_clients = 1ms;  // See net/datagram/allowance.hpp.
constexpr Duration longest_side_job = 500us;
constexpr Duration full_disk_retry = 20ms;
constexpr Duration longest_lie = 40ms;

}  // namespace

Duration Usage::effort(Time from, Time until) const {
  Duration total{};
  for (auto span = std::ranges::lower_bound(without_rest, from, {}, &Span::until);
       span != without_rest.end() && span->from < until; ++span)
    total += std::min(span->until, until) - std::max(span->from, from);
  return total;
}

template <class Event>
void Host::schedule(Time time, Event event) {
  timeline_.at(time, [this, life = life_, event = std::move(event)] {
    if (life != life_) return;
    if (paused_) return held_.push_back(event);
    event();
  });
}

class Host::Thread final : public Clock, public shard::Network {
 public:
  Thread(Host& host, std::uint32_t number, const abi::Catalog& catalog)
      : host_(host),
        self_{host.id_, number},
        usage_(host.usage_[number]),
        worker(self_, catalog, host.shelf, *this, *host.node_clock_, *host.atlas_, *this,
               host.around_.observer(host.id_)) {}

  Time local() override {
    work(host_.work_per_reading);
    return now() + host_.clock_offset;
  }
  /// It is charged afterwards, so that the wall clock and then this one still show one instant.
  Duration monotonic() override {
    const Duration reading = now() + booted_before;
    work(monotonic_reading);
    on_clocks_ += monotonic_reading;
    return reading;
  }
  Duration busy() override { return usage_.worked + spent(); }
  [[nodiscard]] Time now() const { return std::max(free_at, host_.timeline_.now()) + spent(); }

  void send(WorkerAddress to, ByteView head, const SharedBytes& body) override {
    work(host_.meter.costs.frame);
    Bytes& frame = unflushed_.emplace_back(to, copy_of(head)).second;
    if (body) append(frame, *body);
  }
  void send(shard::ClientId to, ByteView frame) override {
    work(host_.meter.costs.frame + host_.meter.costs.crossed.of(frame.size()));
    host_.around_.send(to, copy_of(frame), now());
  }
  [[nodiscard]] std::size_t unsent(shard::ClientId to) const override { return host_.around_.unsent(to); }

  void begin_turn() {
    const Time ready = std::min(std::exchange(waits_since, forever), host_.timeline_.now());
    waited_ = ready < host_.timeline_.now();
    if (host_.timeline_.now() - ready >= noticeable_wait)
      usage_.starved_until.push_back(host_.timeline_.now());
    host_.meter.spent = on_clocks_ = {};
    host_.in_turn_ = in_turn = true;
    if (ready <= later_by(free_at, turn)) return;
    rested_until_ = ready;
    ++usage_.wake_ups;
    work(host_.meter.costs.wake_up);
  }

  void end_turn() {
    free_at = now();
    usage_.worked += spent();
    usage_.longest_turn = std::max(usage_.longest_turn, spent());
    // Or a thread that spins for no reason would seem to be busy.
    const bool idled = spent() == on_clocks_ && !waited_;
    if (idled) rested_until_ = free_at - spent();
    host_.in_turn_ = in_turn = false;
    if (free_at - rested_until_ > short_span) {
      std::vector<Usage::Span>& spans = usage_.without_rest;
      if (spans.empty() || spans.back().from != rested_until_) spans.push_back({rested_until_});
      spans.back().until = free_at;
    }
    if (idled) rested_until_ = free_at;
    flush();
  }

 private:
  using Frames = std::vector<std::pair<WorkerAddress, Bytes>>;

  void work(Duration duration) {
    if (in_turn) host_.meter.charge(duration);
  }
  [[nodiscard]] Duration spent() const { return in_turn ? host_.meter.spent : Duration{}; }

  /// As on a node, frames leave when the turn's work is done.
  void flush() {
    if (unflushed_.empty()) return;
    host_.schedule(now(), [this, frames = std::make_shared<Frames>(std::exchange(unflushed_, {}))] {
      for (auto& [to, frame] : *frames) host_.around_.send(self_, to, std::move(frame));
    });
  }

  Host& host_;
  WorkerAddress self_;
  Usage& usage_;
  Time rested_until_{};
  bool waited_ = false;   // For the core, before this turn.
  Duration on_clocks_{};  // Of this turn's cost.
  Frames unflushed_;

 public:
  bool in_turn = false;
  Time free_at = Time::min();  // A turn is one event, after which its clock is ahead of the timeline.
  Time waits_since = forever;  // For the core.
  SideJobs side{[this](std::function<void()> job) {
                  host_.schedule(now() + host_.timeline_.between(turn, longest_side_job), std::move(job));
                },
                [this] { host_.wake(*this, now()); }};
  shard::Worker worker;
  std::vector<std::function<void(shard::Worker&)>> inbox;
  std::deque<std::function<void(shard::Worker&)>> from_clients;
  Time next_turn = forever;
  Time listens_at = Time::min();
};

struct Host::Jobs {
  storage::SimRunner runner;
  std::array<bool, storage::lane_count> busy{};
  bool retrying = false;
  bool stalled = false;
  ChargedLog* charged = nullptr;
  std::function<void()> wake;
};

class Host::Incidents final : public shard::IncidentStore {
 public:
  Incidents(storage::SimDisk& disk, Timeline& timeline, storage::LogOptions options)
      : disk_(disk), timeline_(timeline), options_(std::move(options)) {
    try {
      open();
    } catch (const storage::Damaged&) {
      start_afresh();
    }
  }

  storage::Log& log() override { return *log_; }
  void start_afresh() override {
    log_.reset();
    disk_ = storage::SimDisk{};
    open();
  }

  Jobs jobs;

 private:
  void open() {
    if (!storage::has_log(disk_)) storage::create_log(disk_, timeline_.number());
    log_ = storage::open_log(disk_, jobs.runner, options_);
  }

  storage::SimDisk& disk_;
  Timeline& timeline_;
  storage::LogOptions options_;
  std::unique_ptr<storage::Log> log_;
};

struct Host::Copy {
  Jobs jobs;
  std::unique_ptr<storage::Log> log;
  std::optional<Incidents> incidents;
  Roster roster;  // When it was opened.
};

struct Host::Process {
  Code code;
  std::map<ShardId, Copy> copies;
  std::map<std::uint32_t, Thread> threads;  // They use the logs, so they go first.
};

Host::Host(NodeId id, const Plan& plan, const abi::Catalog& catalog, Timeline& timeline, Surroundings& around)
    : module{1, catalog}, id_(id), plan_(plan), timeline_(timeline), around_(around) {
  for (const ShardSpec& shard : plan.shards) {
    if (std::ranges::count(shard.copies, id, &WorkerAddress::node) > 0) {
      storage::create_log(volumes_[shard.id].disk, timeline_.number());
    }
  }
}

Host::~Host() = default;

void Host::start(const shard::ReplicaOptions& options) {
  invariant(!running(), "a simulated host was started twice");
  node_clock_.emplace();
  atlas_.emplace(plan_.cluster, Arithmetic{}, rosters, [this] { on_news(); });
  const Module own{module.id, meter.costs.is_free() ? module.catalog : charged(module.catalog, meter)};
  kept_code.emplace(own.id, own.catalog);
  process_ = std::make_unique<Process>(Code{own, kept_code, stands_in_for});
  options_ = options;
  if (module.id != unknown_code) options_.codes = &process_->code;
  try {
    for (std::uint32_t worker = 0; atlas_->has_spare_nodes() && worker <= plan_.cluster.nodes[id_].threads;
         ++worker)
      wake(thread(worker), timeline_.now());
    for (const ShardSpec& shard : plan_.shards) {
      if (atlas_->roster_of(shard).copy_on(id_) != none) open(shard.id);
    }
    if (!rosters.empty()) on_news();
  } catch (const Error&) {
    kill();
    throw;
  }
}

Host::Thread& Host::thread(std::uint32_t worker) {
  return process_->threads.try_emplace(worker, *this, worker, process_->code.catalog()).first->second;
}

void Host::on_news() {
  for (const auto& [shard, roster] : atlas_->all()) around_.on_roster(shard, roster);
  post_to_all([](shard::Worker&) {});
  schedule(now() + timeline_.between(fastest_sync, 4 * slowest_sync), [this] { follow_moves(); });
}

void Host::follow_moves() {
  rosters = atlas_->all();
  for (const auto& [shard, roster] : rosters) {
    const std::uint32_t tenure = roster.tenure_of(id_);
    if (log(shard) != nullptr && process_->copies.at(shard).roster.tenure_of(id_) != tenure) close(shard);
    if (tenure == none && roster.filling == none && volumes_.contains(shard)) wipe_log(shard);
    try {
      if (tenure != none && log(shard) == nullptr) open(shard);
    } catch (const Error&) {
      process_->copies.at(shard).jobs.charged = nullptr;
      process_->copies.at(shard).log.reset();
      schedule(timeline_.now() + full_disk_retry, [this] { follow_moves(); });
    }
  }
}

void Host::close(ShardId shard) {
  Thread& holder = thread(worker_of(shard).value());
  holder.worker.remove(shard);
  wake(holder, timeline_.now());
  Copy& copy = process_->copies.at(shard);
  copy.jobs.charged = nullptr;
  copy.log.reset();
}

std::optional<std::uint32_t> Host::worker_of(ShardId shard) const {
  if (!process_ || !process_->copies.contains(shard) || !process_->copies.at(shard).log) return std::nullopt;
  const Roster& roster = process_->copies.at(shard).roster;
  return roster.holders[roster.copy_on(id_)].address.worker;
}

void Host::open(ShardId shard) {
  const ShardSpec& spec = plan_.shards[shard];
  Copy& copy = process_->copies[shard];
  copy.roster = rosters.contains(shard) ? rosters.at(shard) : Roster::planned(spec.copies);
  Thread& thread = this->thread(copy.roster.holders.at(copy.roster.copy_on(id_)).address.worker);
  if (volumes_.try_emplace(shard).second) wipe_log(shard);
  Volume& volume = volumes_.at(shard);
  copy.jobs.charged = nullptr;
  storage::LogOptions log = log_options;
  log.wake = [this, &thread] { wake(thread, timeline_.now()); };
  try {
    copy.log = storage::open_log(volume.disk, copy.jobs.runner, log);
  } catch (const storage::Damaged&) {
    if (spec.copies.size() == 1) throw;
    set_aside(shard);
    copy.log = storage::open_log(volume.disk, copy.jobs.runner, log);
  }
  if (const Roster in_log = copy.log->ballot().roster; in_log.version > copy.roster.version) {
    atlas_->learn(shard, in_log);
    if (in_log.tenure_of(id_) != copy.roster.tenure_of(id_)) return copy.log.reset();
    copy.roster = in_log;
  } else if (!replication::is_log_of(copy.log->ballot(), copy.roster, id_)) {
    copy.log.reset();
    wipe_log(shard);
    copy.log = storage::open_log(volume.disk, copy.jobs.runner, log);
  }
  if (!meter.costs.is_free()) {
    auto charged = std::make_unique<ChargedLog>(std::move(copy.log), meter);
    copy.jobs.charged = charged.get();
    copy.jobs.wake = log.wake;
    copy.log = std::move(charged);
  }
  if (probe != nullptr) copy.log = probed(std::move(copy.log), *probe, id_, shard);

  if (!copy.incidents) {
    storage::LogOptions pages = shard::incident_log_options(spec.retention, log.wake);
    pages.min_segment_bytes = std::min(pages.min_segment_bytes, log.max_segment_bytes);
    copy.incidents.emplace(volume.incidents, timeline_, std::move(pages));
  }

  shard::ReplicaOptions replica = options_;
  replica.long_work.side = &thread.side;
  replica.incidents = &*copy.incidents;
  replica.origin = copy.log->ballot().term > 0 ? replication::Origin::restarted : volume.origin;
  if (volume.origin == replication::Origin::vouched) {
    const bool is_newcomer = copy.roster.tenure_of(id_) > 0 && copy.log->ballot().incarnation == 0;
    if (is_newcomer) volume.origin = replication::Origin::empty;
    replica.origin = volume.origin;
  }
  if (volume.origin != replication::Origin::empty) volume.origin = replication::Origin::restarted;
  replica.seed = timeline_.number();
  thread.worker.add(spec, copy.roster, *copy.log, replica);
  wake(thread, timeline_.now());
}

void Host::set_aside(ShardId shard) {
  wipe_log(shard);
  ++volumes_.at(shard).repairs;
}

void Host::repair_if_damaged(ShardId shard) {
  if (plan_.shards[shard].copies.size() == 1 || !log(shard)->damaged()) return;
  schedule(timeline_.now(), [this, shard] {
    if (log(shard) == nullptr || !log(shard)->damaged()) return;  // It has moved meanwhile.
    close(shard);
    set_aside(shard);
    if (!rosters.contains(shard) || rosters.at(shard).copy_on(id_) != none) open(shard);
  });
}

void Host::interrupt_jobs() {
  if (!process_) return;
  const auto interrupt = [this](storage::SimDisk& disk, Jobs& jobs) {
    disk.stop_after(jobs.stalled ? 0 : timeline_.below(6));
    jobs.runner.run_all();
    disk.stop_after(std::nullopt);
  };
  for (auto& [shard, copy] : process_->copies) {
    interrupt(volumes_.at(shard).disk, copy.jobs);
    if (copy.incidents) interrupt(volumes_.at(shard).incidents, copy.incidents->jobs);
  }
}

void Host::kill() {
  interrupt_jobs();
  process_.reset();
  ++life_;
  paused_ = false;
  held_.clear();
}

void Host::lose_power() {
  kill();
  for (auto& [shard, volume] : volumes_) volume.lose_power(timeline_.number());
}

void Host::resume() {
  paused_ = false;
  for (auto& event : std::exchange(held_, {})) schedule(timeline_.now(), std::move(event));
}

void Host::stall_log(ShardId shard) { process_->copies.at(shard).jobs.stalled = true; }

void Host::wipe() {
  kept_code.clear();
  rosters.clear();
  for (const auto& [shard, volume] : volumes_) wipe(shard);
}

void Host::wipe(ShardId shard) {
  rosters.erase(shard);
  volumes_.at(shard).incidents = storage::SimDisk{};
  wipe_log(shard);
}

void Host::wipe_log(ShardId shard) {
  Volume& volume = volumes_.at(shard);
  volume.disk = storage::SimDisk{};
  volume.origin = replication::Origin::empty;
  storage::create_log(volume.disk, timeline_.number());
}

Volumes Host::back_up() const {
  Volumes backup;
  for (const auto& [shard, volume] : volumes_) {
    backup[shard] = volume.clone();
    if (rosters.contains(shard)) backup[shard].roster = rosters.at(shard);
  }
  return backup;
}

void Host::put_back(const Volumes& backup) {
  for (const auto& [shard, volume] : backup) {
    volumes_[shard] = volume.clone();
    put_back_roster(shard, volume);
  }
}

void Host::put_back_roster(ShardId shard, const Volume& backup) {
  rosters.erase(shard);
  if (backup.roster.version > 0) rosters[shard] = backup.roster;
}

storage::Log* Host::log(ShardId shard) {
  return process_ && process_->copies.contains(shard) ? process_->copies.at(shard).log.get() : nullptr;
}

void Host::post(std::uint32_t worker, std::function<void(shard::Worker&)> input) {
  if (!process_ || !process_->threads.contains(worker)) return;
  Thread& thread = process_->threads.at(worker);
  thread.inbox.push_back(std::move(input));
  wake(thread, timeline_.now());
}

void Host::post_from_client(std::uint32_t worker, std::function<void(shard::Worker&)> input) {
  if (!process_ || !process_->threads.contains(worker)) return;
  Thread& thread = process_->threads.at(worker);
  thread.from_clients.push_back(std::move(input));
  wake(thread, timeline_.now());
}

void Host::post_to_all(const std::function<void(shard::Worker&)>& input) {
  if (!process_) return;
  for (const auto& [worker, thread] : process_->threads) post(worker, input);
}

shard::Counters Host::counters() const {
  shard::Counters total;
  if (!process_) return total;
  for (const auto& [worker, thread] : process_->threads) total += thread.worker.counters();
  return total;
}

bool Host::retired() const {
  return !process_ || std::ranges::all_of(process_->threads,
                                          [](const auto& thread) { return thread.second.worker.retired(); });
}

Duration Host::time_offset() const {
  return running() && node_clock_->has_started() ? booted_before + node_clock_->setting() : clock_offset;
}

Time Host::all_awake_by() const {
  Time time = timeline_.now();
  if (!process_) return time;
  for (const auto& [worker, thread] : process_->threads) {
    if (!thread.in_turn) time = std::max(time, thread.next_turn);
  }
  return time;
}

void Host::wake(Thread& thread, Time time) {
  time = std::max({time, thread.free_at, thread.listens_at});
  if (time >= thread.next_turn) return;
  thread.next_turn = time;
  schedule(time, [this, &thread, time] {
    if (thread.next_turn == time) take_turn(thread);
  });
}

void Host::take_turn(Thread& thread) {
  thread.next_turn = forever;
  if (thread.free_at > timeline_.now()) return wake(thread, thread.free_at);
  if (core_free_at_ > timeline_.now()) {
    thread.waits_since = std::min(thread.waits_since, timeline_.now());
    return wake(thread, core_free_at_);
  }
  thread.begin_turn();
  for (const auto& input : std::exchange(thread.inbox, {})) input(thread.worker);
  for (const Duration end = meter.spent + longest_stretch_for_clients;
       !thread.from_clients.empty() && meter.spent < end; thread.from_clients.pop_front())
    thread.from_clients.front()(thread.worker);
  // Its time may fall back on what it knew before those frames, and then leap on what they say.
  if (on_time_read) on_time_read();
  const Duration rest = std::max(turn, thread.worker.poll());
  thread.end_turn();
  thread.listens_at = thread.now() + std::min(rest, thread.worker.gathering_time());
  if (meter.costs.one_core) core_free_at_ = thread.free_at;
  wake(thread, thread.from_clients.empty() ? later_by(thread.now(), rest) : thread.now());
  if (on_time_read) on_time_read();
  for (auto& [shard, copy] : process_->copies) {
    drive_disk(copy.jobs, thread.free_at);
    if (copy.incidents) drive_disk(copy.incidents->jobs, thread.free_at);
  }
}

void Host::occupy_disk(Jobs& jobs, storage::Lane lane, Time from, bool has_job) {
  jobs.busy.at(static_cast<std::size_t>(lane)) = true;
  const bool is_charged_sync = jobs.charged != nullptr && lane == storage::Lane::sync;
  const std::size_t bytes = is_charged_sync ? jobs.charged->begin_sync() : 0;
  disk_free_at_ = std::max(disk_free_at_, from) + meter.costs.disk_job + meter.costs.written.of(bytes);
  const bool lies = probe != nullptr && probe->syncs_lie;
  const Duration takes = timeline_.between(fastest_sync, lies ? longest_lie : slowest_sync);
  schedule(disk_free_at_ + takes, [=, this, &jobs] {
    if (jobs.stalled) return;
    jobs.busy.at(static_cast<std::size_t>(lane)) = false;
    if (has_job) jobs.runner.step(lane);
    if (is_charged_sync && jobs.charged != nullptr) {
      const bool missed_some = jobs.charged->end_sync();
      jobs.wake();
      if (has_job && missed_some && !jobs.runner.has_job(lane))
        occupy_disk(jobs, lane, timeline_.now(), false);
    }
    drive_disk(jobs, timeline_.now());
  });
}

void Host::drive_disk(Jobs& jobs, Time from) {
  for (std::size_t position = 0; position < storage::lane_count; ++position) {
    const auto lane = static_cast<storage::Lane>(position);
    if (jobs.runner.has_job(lane) && !jobs.busy.at(position)) occupy_disk(jobs, lane, from, true);
  }
  if (!jobs.runner.has_paused_job() || std::exchange(jobs.retrying, true)) return;
  schedule(timeline_.now() + full_disk_retry, [this, &jobs] {
    jobs.retrying = false;
    jobs.runner.end_pauses();
    drive_disk(jobs, timeline_.now());
  });
}

}  // namespace tw::sim
