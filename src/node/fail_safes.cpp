#include "node/fail_safes.hpp"

#include "base/error.hpp"
#include "node/logging.hpp"
#include "order/user_code.hpp"
#include "os/priority.hpp"

namespace tw::node {
namespace {

/// On the fail-safes' own thread. A worker that finds a lapse first has its own trap.
thread_local std::optional<SideTrap> trap;

}  // namespace

class FailSafes::LentSink final : public abi::Instance {
 public:
  LentSink(FailSafes& owner, std::size_t device) : owner_(owner), device_(device) {}

  void deliver(const abi::Delivery& delivery) override {
    const auto act = [&](bool fresh) {
      abi::Delivery judged = delivery;
      judged.stale = !fresh;
      owner_.watched_[device_].sink->deliver(judged);
    };
    owner_.watchdog_->supervise(delivery.tag, delivery.lag, act, device_);
  }

 private:
  FailSafes& owner_;
  std::size_t device_;
};

class FailSafes::LendingType final : public abi::Type {
 public:
  LendingType(FailSafes& owner, std::shared_ptr<const abi::Type> type)
      : owner_(owner), type_(std::move(type)) {}

  [[nodiscard]] const abi::TypeInfo& info() const override { return type_->info(); }

  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    const auto device = owner_.devices_.find(identity.name);
    if (device == owner_.devices_.end()) return type_->create(identity);
    return std::make_unique<LentSink>(owner_, device->second);
  }

 private:
  FailSafes& owner_;
  std::shared_ptr<const abi::Type> type_;
};

FailSafes::FailSafes(const std::vector<ShardSpec>& shards, abi::Catalog catalog, NodeId self, bool realtime,
                     containment::Legacy& legacy, Overseer& overseer)
    : catalog_(std::move(catalog)) {
  std::vector<CommandSchedule> schedules;
  for (const ShardSpec& shard : shards) {
    if (!shard.pinned || shard.copies.front().node != self) continue;
    for (std::uint32_t federate = 0; federate < shard.federates.size(); ++federate) {
      const FederateSpec& spec = shard.federates[federate];
      if (spec.command_period == Duration{}) continue;
      const abi::Type& type = *catalog_.find(shard.types[spec.type].name);
      const auto failure = order::attempt(spec.id, [&] {
        watched_.push_back({spec.name, spec.id, order::instantiate(shard, federate, type)});
      });
      if (failure) throw Error("{} has a fail-safe, and cannot be opened: {}", spec.name, failure->reason);
      devices_[spec.name] = schedules.size();
      schedules.push_back({spec.command_period, spec.deadline});
    }
  }
  if (watched_.empty()) return;

  for (std::shared_ptr<const abi::Type>& type : catalog_.types) {
    if (type->info().has_fail_safe) type = std::make_shared<LendingType>(*this, type);
  }
  const auto on_start = [realtime, &legacy, &overseer] {
    trap.emplace(legacy, overseer);
    if (realtime) os::set_priority(os::Priority::sync);  // Or a spinning worker could keep it from running.
    ::pthread_setname_np(::pthread_self(), "fail-safe");
  };
  watchdog_.emplace(
      schedules, [this](std::size_t device) { fire(device); }, on_start);
}

FailSafes::~FailSafes() {
  watchdog_.reset();
  for (std::size_t device = 0; device < watched_.size(); ++device) fire(device);
}

void FailSafes::fire(std::size_t device) {
  const auto failure = order::attempt(watched_[device].id, [&] { watched_[device].sink->fail_safe(); });
  if (!failure) return;
  const std::string place = failure->abandoned && trap ? " at " + trap->heed() : "";
  spdlog::error("the fail-safe of {} failed{}: {}", watched_[device].name, place, failure->reason);
}

}  // namespace tw::node
