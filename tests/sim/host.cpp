#include "sim/host.hpp"

#include "base/error.hpp"
#include "model/node_map.hpp"
#include "shard/incidents/incident_store.hpp"
#include "shard/worker/log_options.hpp"

namespace tw::sim {
namespace {

using namespace std::chrono_literals;

/// Even where work is free, a thread that never rests must still let time pass.
constexpr Duration booted_before = 1h;
constexpr Duration turn = 2us;
constexpr Duration full_disk_retry = 20ms;
constexpr Duration longest_lie = 40ms;
constexpr Duration longest_opening = 30ms;

}  // namespace

template <class Event>
void Host::schedule(Time time, Event event) {
  timeline_.at(time, [this, life = life_, event = std::move(event)] {
    if (life != life_) return;
    if (paused_) return held_.push_back(event);
    event();
  });
}

class Host::Thread final : public Clock, public shard::Network, public shard::Lodging {
 public:
  Thread(Host& host, std::uint32_t number, const abi::Catalog& catalog)
      : host_(host),
        self_{host.id_, number},
        worker(self_, catalog, host.shelf, *this, *host.node_clock_, *this, host.around_.observer(host.id_),
               host.takes_copies ? this : nullptr) {}

  [[nodiscard]] const NodeMap& nodes() const override { return *known_nodes; }
  [[nodiscard]] const Arithmetic& arithmetic() const override { return arithmetic_; }
  [[nodiscard]] std::uint64_t free_bytes() const override { return storage::SimDisk::unlimited; }
  void take(const ShardSpec& planned, std::uint32_t copy) override { host_.take(planned, copy); }
  void give_up(const ShardSpec& planned) override { host_.give_up(planned); }

  Time local() override {
    if (in_turn) spend(host_.work_per_reading);
    return now() + host_.clock_offset;
  }
  Duration monotonic() override { return now() + booted_before; }
  Duration since_boot() override { return now() - host_.booted_at_; }
  Duration busy() override { return worked_in_all_; }
  [[nodiscard]] Time now() const { return std::max(free_at, host_.timeline_.now()); }

  void send(WorkerAddress to, ByteView head, const SharedBytes& body) override {
    Bytes frame = copy_of(head);
    if (body) append(frame, *body);
    if (now() > host_.timeline_.now()) {
      unflushed_.emplace_back(to, std::move(frame));
    } else {
      host_.around_.send(self_, to, std::move(frame));
    }
  }
  /// As on a node, frames leave when the turn's work is done.
  void flush() {
    for (auto& [to, frame] : std::exchange(unflushed_, {}))
      host_.schedule(now(),
                     [this, to = to, frame = std::move(frame)] { host_.around_.send(self_, to, frame); });
  }
  void send(shard::ClientId to, ByteView frame) override { host_.around_.send(to, copy_of(frame)); }
  [[nodiscard]] std::size_t unsent(shard::ClientId /*to*/) const override { return 0; }

  void send_signs(const std::vector<shard::Sign>& signs) override {
    for (const shard::Sign& sign : signs) send_at(now(), sign);
  }
  void repeat_signs(const std::vector<shard::Sign>& signs) override {
    repeated_ = signs;
    repeated_since_ = now();
  }
  void stop_repeating() override {
    for (const shard::Sign& sign : std::exchange(repeated_, {})) {
      const Time end = std::min(now(), repeated_since_ + sign.repeat_for);
      for (Time time = repeated_since_ + shard::between_signs; time < end; time += shard::between_signs)
        send_at(time, sign);
    }
  }

  void spend(Duration time) {
    worked_in_all_ += time;
    free_at = now() + time;
  }

 private:
  void send_at(Time time, const shard::Sign& sign) {
    host_.schedule(time, [this, sign] { host_.around_.send(self_, sign.to, sign.frame); });
  }

  Host& host_;
  WorkerAddress self_;
  Arithmetic arithmetic_;
  Duration worked_in_all_{};
  std::vector<std::pair<WorkerAddress, Bytes>> unflushed_;
  std::vector<shard::Sign> repeated_;
  Time repeated_since_{};

 public:
  std::shared_ptr<const NodeMap> known_nodes = host_.nodes_;
  bool in_turn = false;
  Time free_at = Time::min();  // While it works, its clock runs ahead of the timeline to here.
  shard::Worker worker;
  std::vector<std::function<void(shard::Worker&)>> inbox;
  Time next_turn = forever;
};

struct Host::Jobs {
  storage::SimRunner runner;
  std::array<bool, storage::lane_count> busy{};
  bool retrying = false;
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
};

struct Host::Process {
  Code code;
  // Jobs for the disks of copies that have moved away may still be on the timeline.
  std::vector<Volumes::node_type> former_volumes;
  std::vector<std::map<ShardId, Copy>::node_type> former_copies;
  std::set<ShardId> expected;  // It has a copy, or may be given one.
  std::map<ShardId, Copy> copies;
  std::map<std::uint32_t, Thread> threads;  // They use the logs, so they go first.
};

Host::Host(NodeId id, const Plan& plan, const abi::Catalog& catalog, Timeline& timeline, Surroundings& around)
    : modules{{{first_module, catalog}}}, id_(id), plan_(plan), timeline_(timeline), around_(around) {
  for (const ShardSpec& shard : plan.shards) {
    if (std::ranges::count(shard.copies, id, &WorkerAddress::node) > 0) {
      storage::create_log(volumes_[shard.id].disk, timeline_.number());
    }
  }
}

Host::~Host() = default;

void Host::start(const shard::ReplicaOptions& options) {
  invariant(!running(), "a simulated host was started twice");
  node_clock_.emplace().set_host((boots_ << 32U) + id_, {});
  process_ = std::make_unique<Process>(
      Code{modules, timeline_, [this](CodeId module) { return around_.fetch(id_, module); }});
  options_ = options;
  options_.stop_plan = plan_stops(plan_);
  if (logs_code) options_.codes = &process_->code;
  if (nodes_->cluster().nodes.size() > shard::RelayTree::roots) {
    constexpr std::uint32_t relay = shard::RelayTree::relaying_worker;
    process_->threads.try_emplace(relay, *this, relay, process_->code.catalog());
  }
  try {
    for (const auto& [shard, volume] : volumes_) open(shard);
    stand_by_for_new_shards();
  } catch (const Error&) {
    kill();
    throw;
  }
}

void Host::stand_by_for_new_shards() {
  for (const ShardSpec& shard : plan_.shards) {
    if (takes_copies && !process_->expected.contains(shard.id) &&
        nodes_->homes_of(shard.id, shard.copies).may_go_to(id_))
      thread_for(shard).worker.stand_by(shard);
  }
}

void Host::learn(const NodeList& list) {
  if (list.version <= nodes_->list().version) return;
  nodes_ = std::make_shared<NodeMap>(with_nodes(plan_.cluster, list), list);
  if (!running()) return;
  stand_by_for_new_shards();
  for (auto& [number, thread] : process_->threads) {
    post(number, [&thread = thread, nodes = nodes_](shard::Worker& worker) {
      thread.known_nodes = nodes;
      worker.follow_nodes();
    });
  }
}

Host::Thread& Host::thread_for(const ShardSpec& shard) {
  process_->expected.insert(shard.id);
  const std::uint32_t worker = nodes_->worker_on(id_, shard.copies).worker;
  return process_->threads.try_emplace(worker, *this, worker, process_->code.catalog()).first->second;
}

void Host::take(const ShardSpec& shard, replication::CopyId copy) {
  schedule(timeline_.now() + timeline_.between(1ms, longest_opening), [this, id = shard.id, copy] {
    volumes_[id].copy = copy;
    wipe(id);
    open(id);
  });
}

void Host::give_up(const ShardSpec& shard) {
  Copy& copy = process_->former_copies.emplace_back(process_->copies.extract(shard.id)).mapped();
  copy.log.reset();
  process_->former_volumes.push_back(volumes_.extract(shard.id));
  schedule(timeline_.now() + timeline_.between(1ms, longest_opening),
           [this, &shard] { thread_for(shard).worker.stand_by(shard); });
}

void Host::replace_folder() {
  if (id_ < plan_.cluster.nodes.size()) nodes_ = std::make_shared<NodeMap>(plan_.cluster);
  volumes_.clear();
  for (const ShardSpec& shard : plan_.shards) {
    if (std::ranges::count(shard.copies, id_, &WorkerAddress::node) > 0) volumes_[shard.id];
  }
  wipe();
}

void Host::open(ShardId shard) {
  const ShardSpec& spec = plan_.shards[shard];
  Thread& thread = thread_for(spec);
  Copy& copy = process_->copies[shard];
  Volume& volume = volumes_.at(shard);
  storage::LogOptions log = shard::log_options_for(spec, log_options);
  log.wake = [this, &thread] { wake(thread, timeline_.now()); };
  copy.log = storage::open_log(volume.disk, copy.jobs.runner, log);
  if (probe != nullptr) copy.log = probed(std::move(copy.log), *probe, id_, shard);

  if (!copy.incidents) {
    storage::LogOptions pages = shard::incident_log_options(spec.retention, log.wake);
    pages.min_segment_bytes = std::min(pages.min_segment_bytes, log.max_segment_bytes);
    copy.incidents.emplace(volume.incidents, timeline_, std::move(pages));
  }

  shard::ReplicaOptions replica = options_;
  replica.incidents = &*copy.incidents;
  replica.origin = copy.log->ballot().term > 0 ? replication::Origin::restarted : volume.origin;
  if (volume.origin == replication::Origin::vouched) replica.origin = volume.origin;
  if (volume.origin != replication::Origin::empty) volume.origin = replication::Origin::restarted;
  replica.copy = volume.copy;
  replica.may_lead = id_ >= plan_.cluster.nodes.size() || plan_.cluster.nodes[id_].leads;
  replica.boot_mark = &boot_marks_[shard];
  replica.seed = timeline_.number();
  thread.worker.add(spec, *copy.log, replica);
  wake(thread, timeline_.now());
}

void Host::set_aside(ShardId shard) {
  wipe_log(shard);
  ++volumes_.at(shard).repairs;
}

void Host::repair_if_damaged(ShardId shard) {
  if (plan_.shards[shard].copies.size() == 1 || !log(shard)->damaged()) return;
  schedule(timeline_.now(), [this, shard] {
    process_->copies.at(shard).log.reset();
    set_aside(shard);
    open(shard);
  });
}

void Host::interrupt_jobs() {
  if (!process_) return;
  const auto interrupt = [this](storage::SimDisk& disk, Jobs& jobs) {
    disk.stop_after(timeline_.below(6));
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
  ++life_;
  paused_ = false;
  held_.clear();
  process_.reset();
}

void Host::boot() {
  ++boots_;
  boot_marks_.clear();
  booted_at_ = timeline_.now();
}

void Host::lose_power() {
  kill();
  boot();
  for (auto& [shard, volume] : volumes_) volume.lose_power(timeline_.number());
}

void Host::resume() {
  paused_ = false;
  for (auto& event : std::exchange(held_, {})) schedule(timeline_.now(), std::move(event));
}

void Host::wipe() {
  modules.wipe();
  for (const auto& [shard, volume] : volumes_) wipe(shard);
}

void Host::wipe(ShardId shard) {
  volumes_.at(shard).incidents = storage::SimDisk{};
  wipe_log(shard);
}

void Host::wipe_log(ShardId shard) {
  Volume& volume = volumes_.at(shard);
  volume.disk = storage::SimDisk{};
  volume.origin = replication::Origin::empty;
  volume.was_prefilled = false;
  storage::create_log(volume.disk, timeline_.number());
}

Volumes Host::back_up() const {
  Volumes backup;
  for (const auto& [shard, volume] : volumes_) backup[shard] = volume.clone();
  return backup;
}

void Host::put_back(const Volumes& backup) {
  for (const auto& [shard, volume] : backup) volumes_[shard] = volume.clone();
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
  time = std::max(time, thread.free_at);
  if (time >= thread.next_turn) return;
  thread.next_turn = time;
  schedule(time, [this, &thread, time] {
    if (thread.next_turn == time) take_turn(thread);
  });
}

void Host::spend(Duration time) {
  if (at_work_ != nullptr) at_work_->spend(time);
}

void Host::take_turn(Thread& thread) {
  thread.next_turn = forever;
  if (thread.free_at > timeline_.now()) return wake(thread, thread.free_at);
  thread.in_turn = true;
  at_work_ = &thread;
  for (const auto& input : std::exchange(thread.inbox, {})) input(thread.worker);
  // Its time may fall back on what it knew before those frames, and then leap on what they say.
  if (on_time_read) on_time_read();
  const Duration rest = std::max(turn, thread.worker.poll());
  thread.in_turn = false;
  at_work_ = nullptr;
  thread.flush();
  wake(thread, later_by(thread.now(), rest));
  if (on_time_read) on_time_read();
  for (auto& [shard, copy] : process_->copies) {
    drive_disk(copy.jobs);
    drive_disk(copy.incidents->jobs);
  }
}

void Host::drive_disk(Jobs& jobs) {
  for (std::size_t position = 0; position < storage::lane_count; ++position) {
    const auto lane = static_cast<storage::JobLane>(position);
    if (!jobs.runner.has_job(lane) || std::exchange(jobs.busy.at(position), true)) continue;
    const bool lies = probe != nullptr && probe->syncs_lie;
    const Duration takes = timeline_.between(fastest_sync, lies ? longest_lie : slowest_sync);
    schedule(timeline_.now() + takes, [this, &jobs, lane, position] {
      jobs.busy.at(position) = false;
      jobs.runner.step(lane);
      drive_disk(jobs);
    });
  }
  if (!jobs.runner.has_paused_job() || std::exchange(jobs.retrying, true)) return;
  schedule(timeline_.now() + full_disk_retry, [this, &jobs] {
    jobs.retrying = false;
    jobs.runner.end_pauses();
    drive_disk(jobs);
  });
}

}  // namespace tw::sim
