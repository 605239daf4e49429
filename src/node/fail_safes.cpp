#include "node/fail_safes.hpp"

#include <future>

#include "node/logging.hpp"
#include "node/side_trap.hpp"
#include "order/user_code.hpp"
#include "os/priority.hpp"
#include "os/rest.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_openings = 1s;
/// For a restart that cannot be an orderly one.
constexpr Duration hurried_stop = 1s;
/// Each costs a restart of the node. After the first, the device may still need its fail-safe.
constexpr std::uint32_t most_convictions = 2;

/// Passes an abandoned call on to the `attempt` around the one that saw it.
[[noreturn, gnu::noinline]] void abandon_outer_call() {
  order::calls.current = 0;
  TAGWARDEN_JUMP_TO(*order::calls.landing);
}

}  // namespace

class FailSafes::LentSink final : public abi::Instance {
 public:
  LentSink(FailSafes& owner, Watched& device) : owner_(owner), device_(device) {}

  void deliver(const abi::Delivery& delivery) override {
    if (!device_.open) throw std::runtime_error("it could not be opened");
    if (device_.abandoned || device_.delivery_abandoned)
      throw std::runtime_error("a call into it was abandoned");
    const Duration as_of = boot_time();
    abi::Delivery judged = delivery;
    judged.lag = std::max(delivery.lag, owner_.now_() - delivery.tag.time);
    // An earlier process may have obeyed it, and has stopped the device since.
    const bool inherited = judged.lag > as_of - owner_.started_;
    device_.bank.watchdog->supervise(
        delivery.tag, Age{inherited ? forever : judged.lag, as_of},
        [&](bool fresh) {
          judged.stale = !fresh;
          obey(judged);
        },
        device_.position);
    if (device_.delivery_abandoned) abandon_outer_call();
  }

 private:
  /// A jump must land here first, or the watchdog would not hear that the command has ended.
  void obey(const abi::Delivery& delivery) {
    std::exception_ptr thrown;
    const auto failure = order::attempt(device_.spec().id, [&] {
      try {
        device_.sink->deliver(delivery);
      } catch (...) {
        thrown = std::current_exception();
      }
    });
    if (failure) device_.delivery_abandoned = true;
    if (thrown) std::rethrow_exception(thrown);
  }

  FailSafes& owner_;
  Watched& device_;
};

class FailSafes::LendingType final : public abi::Type {
 public:
  LendingType(FailSafes& owner, std::shared_ptr<const abi::Type> type)
      : owner_(owner), type_(std::move(type)) {}

  [[nodiscard]] const abi::TypeInfo& info() const override { return type_->info(); }

  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    const auto device = owner_.by_name_.find(identity.name);
    if (device == owner_.by_name_.end()) return type_->create(identity);
    return std::make_unique<LentSink>(owner_, *device->second);
  }

 private:
  FailSafes& owner_;
  std::shared_ptr<const abi::Type> type_;
};

FailSafes::FailSafes(const std::vector<ShardSpec>& shards, abi::Catalog catalog, NodeId self, bool realtime,
                     std::function<Time()> now, containment::Containment& containment, Overseer& overseer)
    : catalog_(std::move(catalog)), now_(std::move(now)), containment_(containment), overseer_(overseer) {
  for (const ShardSpec& shard : shards) {
    if (!shard.pinned || shard.copies.front().node != self) continue;
    for (std::uint32_t federate = 0; federate < shard.federates.size(); ++federate) {
      const FederateSpec& spec = shard.federates[federate];
      if (spec.command_period == Duration{}) continue;
      const abi::Type& type = *catalog_.find(shard.types[spec.type].name);
      Bank& bank = banks_.at(type.info().python ? 1 : 0);
      Watched& device = watched_.emplace_back(shard, federate, type, bank, bank.devices.size());
      bank.devices.push_back(&device);
      by_name_[spec.name] = &device;
    }
  }
  if (watched_.empty()) return;

  for (std::shared_ptr<const abi::Type>& type : catalog_.types) {
    if (type->info().has_fail_safe) type = std::make_shared<LendingType>(*this, type);
  }
  watch(banks_[0], realtime);
  watch(banks_[1], false);
  containment_.legacy().set_last_duty(this);

  std::promise<void> tried;
  const std::future<void> all_tried = tried.get_future();
  opener_ = std::jthread{[this, tried = std::move(tried)](const std::stop_token& stop) mutable {
    ::pthread_setname_np(::pthread_self(), "opener");
    const containment::Containment::Guard guard{containment_};
    open_all(stop);
    tried.set_value();
    while (os::rest(between_openings, stop)) open_all(stop);
  }};
  all_tried.wait();
}

FailSafes::~FailSafes() {
  stop_devices(forever);
  opener_ = {};
  containment_.legacy().set_last_duty(nullptr);
  for (Bank& bank : banks_) bank.watchdog.reset();
  for (Watched& device : watched_) {
    if (device.abandoned || device.delivery_abandoned) std::ignore = device.sink.release();
  }
}

void FailSafes::watch(Bank& bank, bool realtime) {
  if (bank.devices.empty()) return;
  std::vector<CommandSchedule> schedules;
  schedules.reserve(bank.devices.size());
  for (const Watched* device : bank.devices)
    schedules.push_back({device->spec().command_period, device->spec().deadline});
  const auto on_start = [this, realtime] {
    thread_local const containment::Containment::Guard guard{containment_};
    if (realtime) os::set_priority(os::Priority::sync);  // Or a spinning worker could keep it from running.
    ::pthread_setname_np(::pthread_self(), "fail-safe");
  };
  bank.watchdog.emplace(
      schedules, [this, &bank](std::size_t position) { fire(*bank.devices[position]); }, on_start);
}

/// Suspects come last, since one may hang again.
void FailSafes::open_all(const std::stop_token& stop) {
  for (std::uint32_t convictions = 0; convictions < most_convictions; ++convictions) {
    for (Watched& device : watched_) {
      if (stop.stop_requested()) return;
      if (device.open || device.abandoned) continue;
      const std::uint32_t found = containment_.legacy().convictions(device.spec().id);
      if (found == convictions) open(device);
      if (found < most_convictions || !device.why_closed.empty()) continue;
      device.why_closed = "it has crashed or hung twice";
      spdlog::error("{} has no fail-safe until it is released: {}", device.spec().name, device.why_closed);
    }
  }
}

void FailSafes::open(Watched& device) {
  const FederateSpec& spec = device.spec();
  const auto failure = order::attempt(
      spec.id, [&] { device.sink = order::instantiate(device.shard, device.federate, device.type); });
  if (!failure) {
    if (!device.why_closed.empty()) spdlog::info("{} is open, and has its fail-safe", spec.name);
    device.open = true;
    if (device.has_lapsed) device.bank.watchdog->fire(device.position);
  } else if (failure->abandoned) {
    device.abandoned = true;
    spdlog::error("opening {} was stopped at {}: {}", spec.name, heed_side_trap(overseer_), failure->reason);
  } else if (std::exchange(device.why_closed, failure->reason) != failure->reason) {
    spdlog::error("{} cannot be opened, so it has no fail-safe. It is tried again each second: {}", spec.name,
                  failure->reason);
  }
}

void FailSafes::fire(Watched& device) {
  device.has_lapsed = true;
  if (!device.open || device.abandoned) return;
  const auto failure = order::attempt(device.spec().id, [&] { device.sink->fail_safe(); });
  if (!failure) return;
  device.abandoned = failure->abandoned;
  const std::string place = failure->abandoned ? " at " + heed_side_trap(overseer_) : "";
  spdlog::error("the fail-safe of {} failed{}: {}", device.spec().name, place, failure->reason);
}

bool FailSafes::stop_devices(Duration patience) {
  for (Bank& bank : banks_) {
    if (bank.watchdog) bank.watchdog->stop_all({});
  }
  return std::ranges::all_of(banks_,
                             [&](Bank& bank) { return !bank.watchdog || bank.watchdog->stop_all(patience); });
}

void FailSafes::discharge() { stop_devices(hurried_stop); }

}  // namespace tw::node
