#include "node/fail_safes.hpp"

#include <boost/asio/post.hpp>
#include <future>

#include "node/last_calls.hpp"
#include "node/logging.hpp"
#include "node/side_trap.hpp"
#include "os/priority.hpp"
#include "os/rest.hpp"
#include "tagwarden/client_line.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_retries = 1s;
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
    require_sound();
    const Duration as_of = boot_time();
    abi::Delivery judged = delivery;
    judged.lag = std::max(delivery.lag, owner_.setup_.now() - delivery.tag.time);
    // An earlier process may have obeyed it, and has stopped the device since.
    const bool inherited = judged.lag > as_of - owner_.started_;
    device_.bank.watchdog->supervise(
        delivery.tag, Age{inherited || delivery.stale ? forever : judged.lag, as_of},
        [&](bool fresh) {
          require_sound();  // It may have waited for a fail-safe that crashed.
          judged.stale = !fresh;
          if (fresh) {
            device_.obeying_fresh = true;
            device_.stop_failed = false;
            device_.expect_command_after(as_of);
          }
          obey(judged);
        },
        device_.position);
    if (device_.delivery_abandoned) abandon_outer_call();
  }

 private:
  void require_sound() const {
    if (!device_.open) throw std::runtime_error("it is not open");
    if (device_.abandoned || device_.delivery_abandoned)
      throw std::runtime_error("a call into it was abandoned");
  }

  /// A jump must land here first, or the watchdog would not hear that the command has ended.
  void obey(const abi::Delivery& delivery) {
    std::exception_ptr thrown;
    device_.state->begin_call();
    const auto failure = order::attempt(device_.spec().id, [&] {
      try {
        device_.sink->deliver(delivery);
      } catch (...) {
        thrown = std::current_exception();
      }
    });
    device_.state->end_call();
    device_.obeying_fresh = false;
    if (failure) device_.delivery_abandoned = true;
    // The trouble is over, but this says nothing for the fail-safe, so its failure stays on record.
    if (!failure && !thrown && !delivery.stale && device_.at_fault.exchange(false))
      owner_.overseer_.device_faults().raise_for_fail_safe(device_.shard, device_.federate, {});
    // It has fed the watchdog, but the command that was owed has not come in time after all.
    if (!delivery.stale && device_.judge != nullptr && device_.judge->last_was_stale())
      device_.bank.watchdog->fire(device_.position);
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

FailSafes::FailSafes(const Setup& setup, bool realtime, containment::Containment& containment,
                     Overseer& overseer)
    : setup_(setup), catalog_(setup.devices), containment_(containment), overseer_(overseer) {
  for (const ShardSpec& shard : setup.shards) {
    if (!shard.pinned || shard.copies.front().node != setup.station.node) continue;
    for (std::uint32_t federate = 0; federate < shard.federates.size(); ++federate) {
      const FederateSpec& spec = shard.federates[federate];
      if (spec.command_period == Duration{}) continue;
      const abi::Type& type = *setup.devices.find(shard.types[spec.type].name);
      Bank& bank = banks_.at(type.info().python ? 1 : 0);
      Watched& device = watched_.emplace_back(shard, federate, type, bank, bank.devices.size());
      bank.devices.push_back(&device);
      by_name_[spec.name] = &device;
    }
  }
  if (watched_.empty()) return;

  start_process();
  started_ = boot_time();
  for (std::shared_ptr<const abi::Type>& type : catalog_.types) {
    if (type->info().has_fail_safe) type = std::make_shared<LendingType>(*this, type);
  }
  watch(banks_[0], realtime, false);
  watch(banks_[1], false, true);
  containment_.legacy().set_last_duty(this);

  std::promise<void> tried;
  const std::future<void> all_tried = tried.get_future();
  usher_ = std::jthread{[this, tried = std::move(tried)](const std::stop_token& stop) mutable {
    const bool free = await_devices(first_opening_turn, stop);
    if (free) open_all(stop);
    tried.set_value();
    if (!free) {
      spdlog::warn("it opens no device until those that its last process left running have been stopped");
      if (await_devices(forever, stop)) open_all(stop);
    }
    while (os::rest(between_retries, stop)) {
      retry_failed_stops();
      open_all(stop);
    }
  }};
  all_tried.wait();
}

FailSafes::~FailSafes() {
  stop_devices(forever);
  await_lines();
  usher_ = {};
  more_.reset();
  openers_.clear();
  containment_.legacy().set_last_duty(nullptr);
  for (Bank& bank : banks_) bank.watchdog.reset();
  for (Watched& device : watched_) {
    if (device.abandoned || device.delivery_abandoned) std::ignore = device.sink.release();
  }
}

void FailSafes::start_process() {
  DeviceList list{::getpid(), setup_.folder.node_name()};
  for (const Watched& device : watched_) {
    const std::string& type = device.type.info().name;
    list.devices.push_back({device.spec(), type, module_of(setup_.modules.devices, type)});
  }
  process_.emplace(std::move(list), setup_.folder.path(), containment_.legacy());
  for (std::size_t position = 0; position < watched_.size(); ++position)
    watched_[position].state = &process_->states()[position];
}

void FailSafes::watch(Bank& bank, bool realtime, bool python) {
  if (bank.devices.empty()) return;
  std::vector<CommandSchedule> schedules;
  schedules.reserve(bank.devices.size());
  for (const Watched* device : bank.devices)
    schedules.push_back({device->spec().command_period, device->spec().deadline});
  const auto on_start = [this, realtime, python] {
    thread_local const containment::Containment::Guard guard{containment_, python};
    if (realtime) os::set_priority(os::Priority::sync);  // Or a spinning worker could keep it from running.
    ::pthread_setname_np(::pthread_self(), "fail-safe");
  };
  bank.watchdog.emplace(
      schedules, [this, &bank](std::size_t position) { fire(*bank.devices[position]); }, on_start);
}

bool FailSafes::await_devices(Duration patience, const std::stop_token& stop) const {
  constexpr Duration between_tries = 10ms;
  for (Duration waited{}; !process_->take_devices(); waited += between_tries) {
    if (waited >= patience || !os::rest(between_tries, stop)) return false;
  }
  return true;
}

/// Suspects come last, since one may hang again.
void FailSafes::open_all(const std::stop_token& stop) {
  Duration turn = first_opening_turn;
  for (std::uint32_t convictions = 0; convictions < most_convictions; ++convictions) {
    for (Watched& device : watched_) {
      if (stop.stop_requested()) return;
      if (device.opening || device.open || device.abandoned) continue;
      const std::uint32_t found = containment_.legacy().convictions(device.spec().id);
      if (found == convictions && !have_opened(device, turn)) turn = later_opening_turn;
      if (found < most_convictions || !device.why_closed.empty()) continue;
      device.why_closed = "it has crashed or hung twice";
      complain(device, fmt::format("{} has no fail-safe until it is released: {}", device.spec().name,
                                   device.why_closed));
    }
  }
}

bool FailSafes::have_opened(Watched& device, Duration turn) {
  device.opening = true;
  if (++busy_openers_ > openers_.size()) {
    openers_.emplace_back([this, python = banks_[1].watchdog.has_value()] {
      ::pthread_setname_np(::pthread_self(), "opener");
      const containment::Containment::Guard guard{containment_, python};
      openings_.run();
    });
  }
  const auto ended = std::make_shared<std::promise<void>>();
  const std::future<void> end = ended->get_future();
  boost::asio::post(openings_, [this, &device, ended] {
    open(device);
    device.opening = false;
    --busy_openers_;
    ended->set_value();
  });
  return end.wait_for(turn) == std::future_status::ready;
}

bool FailSafes::stop_opening(Duration patience) {
  usher_ = {};
  const Duration give_up = boot_time() + patience;
  while (busy_openers_ > 0 && boot_time() < give_up) std::this_thread::sleep_for(1ms);
  return busy_openers_ == 0;
}

std::optional<std::string> FailSafes::heed(Watched& device, const order::Failure& failure) {
  if (!failure.abandoned && !failure.interrupted) return std::nullopt;
  device.abandoned = true;
  if (failure.abandoned) return heed_side_trap(overseer_);
  // Python has left the call in good order, but it is the next process that quarantines the sink.
  containment_.legacy().convict({device.spec().id, containment::Offence::spun});
  overseer_.memory_suspect(1s);
  return "its time_limit";
}

void FailSafes::open(Watched& device) {
  const FederateSpec& spec = device.spec();
  device.state->begin_call();
  const auto failure = order::attempt(
      spec.id, [&] { device.sink = order::instantiate(device.shard, device.federate, device.type); });
  device.state->end_call();
  if (!failure) {
    device.expect_command_after(boot_time());
    if (!device.why_closed.empty()) spdlog::info("{} is open, and has its fail-safe", spec.name);
    device.judge = dynamic_cast<const LateJudge*>(device.sink.get());
    absolve(device);
    device.open = true;
    if (device.has_lapsed) device.bank.watchdog->fire(device.position);
  } else if (const std::optional<std::string> place = heed(device, *failure)) {
    spdlog::error("opening {} was stopped at {}: {}", spec.name, *place, failure->reason);
  } else {
    device.state->set_stopped();
    if (std::exchange(device.why_closed, failure->reason) == failure->reason) return;
    complain(device,
             fmt::format("{} cannot be opened, so it has no fail-safe. It is tried again each second: {}",
                         spec.name, failure->reason));
  }
}

void FailSafes::fire(Watched& device) {
  device.has_lapsed = true;
  if (!device.open || device.abandoned) return;
  const bool overlaps = device.obeying_fresh;
  const std::uint64_t calls = device.state->begin_stop();
  const auto failure = order::attempt(device.spec().id, [&] { device.sink->fail_safe(); });
  // A command that it overlapped is followed by another call. A node that freezes before that must be killed.
  const bool settled = !failure && !overlaps && !device.obeying_fresh;
  device.state->end_stop(calls, !failure,
                         settled ? forever : boot_time() + (failure ? between_retries : Duration{}));
  const bool failed_before = device.stop_failed.exchange(failure.has_value());
  if (!failure) return absolve(device);
  const std::optional<std::string> place = heed(device, *failure);
  if (failed_before && !place) return;
  complain(device, fmt::format("the fail-safe of {} failed{}: {}", device.spec().name,
                               place ? " at " + *place : "", failure->reason));
}

void FailSafes::retry_failed_stops() {
  for (Watched& device : watched_) {
    if (device.stop_failed && !device.abandoned) device.bank.watchdog->fire(device.position);
  }
}

void FailSafes::complain(Watched& device, const std::string& text) {
  spdlog::error("{}", text);
  if (device.open) {
    overseer_.device_faults().raise_for_fail_safe(device.shard, device.federate, text);
  } else {
    overseer_.device_faults().raise(device.shard, device.federate, text);
  }
  device.at_fault = true;
}

void FailSafes::absolve(Watched& device) {
  device.at_fault = false;
  overseer_.device_faults().clear(device.shard, device.federate);
}

bool FailSafes::stop_devices(Duration patience) {
  for (Bank& bank : banks_) {
    if (bank.watchdog) bank.watchdog->stop_all({});
  }
  return std::ranges::all_of(banks_,
                             [&](Bank& bank) { return !bank.watchdog || bank.watchdog->stop_all(patience); });
}

void FailSafes::await_lines() const {
  if (!watched_.empty()) detail::await_lines();
}

void FailSafes::discharge() { stop_devices(hurried_stop); }

}  // namespace tw::node
