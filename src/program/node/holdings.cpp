#include "node/holdings.hpp"

#include "node/logging.hpp"
#include "node/worker_thread.hpp"

namespace tw::node {
namespace {

constexpr Duration retry_after = std::chrono::seconds{1};

}  // namespace

Holdings::Holdings(Setup& setup, containment::Containment& containment,
                   std::map<std::uint32_t, WorkerThread>& workers)
    : setup_(setup),
      containment_(containment),
      workers_(workers),
      atlas_(setup.station.cluster, setup.station.arithmetic, setup.folder.rosters(),
             [this] { loop_.wake(); }) {}

void Holdings::open_at_start(const ShardSpec& spec) { take(spec, atlas_.roster_of(spec), true); }

void Holdings::start() {
  if (atlas_.has_spare_nodes()) thread_ = std::jthread{[this] { run(); }};
}

void Holdings::stop() {
  stopping_ = true;
  loop_.wake();
  if (thread_.joinable()) thread_.join();
}

void Holdings::run() {
  ::pthread_setname_np(::pthread_self(), "holdings");
  std::map<ShardId, Roster> saved = setup_.folder.rosters();
  std::map<ShardId, Roster> settled;
  std::string last_failure;
  for (Duration wait{}; loop_.turn(wait), !stopping_;) {
    wait = forever;
    const auto attempt = [&](const auto& step) {
      try {
        step();
      } catch (const std::runtime_error& error) {
        if (std::exchange(last_failure, error.what()) != error.what())
          spdlog::error("it cannot follow the move of a copy, and will try again: {}", error.what());
        wait = retry_after;
      }
    };
    if (const std::map<ShardId, Roster> known = atlas_.all(); known != saved) {
      for (auto& [number, worker] : workers_) worker.follow_moves();
      attempt([&] { setup_.folder.save_rosters(known), saved = known; });
    }
    for (const auto& each : saved) {
      if (settled[each.first] == each.second) continue;
      attempt([&] { settle(each.first, each.second), settled[each.first] = each.second; });
    }
  }
}

void Holdings::settle(ShardId shard, const Roster& roster) {
  const std::uint32_t tenure = roster.tenure_of(setup_.station.node);
  // Only this thread changes the map.
  auto held = held_.find(shard);
  if (held != held_.end() && held->second.tenure != tenure) {
    spdlog::info("its copy of shard {} has moved to another node", shard);
    WorkerThread& worker = *held->second.worker;
    {
      const std::lock_guard lock{mutex_};
      held_.erase(held);
    }
    list_specs();
    if (!worker.drop(shard)) return;
  }
  if (tenure == none && roster.filling == none) setup_.folder.remove_copy(shard);
  if (tenure == none || held_.contains(shard)) return;
  spdlog::info("it takes on a copy of shard {}", shard);
  take(spec_of(shard), roster, false);
  list_specs();
}

void Holdings::take(const ShardSpec& spec, const Roster& roster, bool at_start) {
  const NodeId self = setup_.station.node;
  const std::uint32_t number = roster.holders.at(roster.copy_on(self)).address.worker;
  const auto worker = workers_.find(number);
  if (worker == workers_.end()) throw Error("it has no worker {} for shard {}", number, spec.id);
  if (!worker->second.open(spec, roster, at_start)) return;
  const std::lock_guard lock{mutex_};
  held_[spec.id] = {&worker->second, roster.tenure_of(self)};
}

const ShardSpec& Holdings::spec_of(ShardId shard) {
  const auto own = std::ranges::find(setup_.shards, shard, &ShardSpec::id);
  if (own != setup_.shards.end()) return *own;
  if (const auto known = later_specs_.find(shard); known != later_specs_.end()) return known->second;
  const ShardSpec& spec = later_specs_[shard] = setup_.load_shard(shard);
  containment_.add(spec);
  return spec;
}

WorkerThread* Holdings::worker_of(ShardId shard) const {
  const std::lock_guard lock{mutex_};
  const auto found = held_.find(shard);
  return found == held_.end() ? nullptr : found->second.worker;
}

void Holdings::list_specs() {
  auto specs = std::make_shared<std::vector<ShardSpec>>();
  for (const auto& [shard, held] : held_) {
    ShardSpec& spec = specs->emplace_back(spec_of(shard));
    spec.copies = atlas_.roster_of(spec).addresses();
  }
  const std::lock_guard lock{mutex_};
  specs_ = std::move(specs);
}

std::shared_ptr<const std::vector<ShardSpec>> Holdings::specs() const {
  const std::lock_guard lock{mutex_};
  return specs_;
}

std::vector<ShardId> Holdings::open_shards() const {
  const std::lock_guard lock{mutex_};
  std::vector<ShardId> all;
  all.reserve(held_.size());
  for (const auto& [shard, held] : held_) all.push_back(shard);
  return all;
}

}  // namespace tw::node
