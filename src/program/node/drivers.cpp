#include "node/drivers.hpp"

#include "base/text.hpp"
#include "containment/offspring.hpp"
#include "model/member_name.hpp"
#include "node/failure_streak.hpp"
#include "node/logging.hpp"
#include "order/user_code.hpp"
#include "os/rest.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;

/// A driver that waits for its shard looks this often whether the node is exiting.
constexpr Duration client_timeout = 250ms;
constexpr Duration restart_delay = 1s;
/// It doubles with each further crash, up to `long_run`, and a driver that lasts that long starts afresh.
constexpr Duration pause_after_two_crashes = 10s;
constexpr Duration long_run = 10min;

/// A driver's thread shares it with the client's, which may outlive it.
struct SharedStreak {
  std::mutex mutex;
  FailureStreak streak;
};

/// A driver that has failed may be unable to read those messages again. Returns whether all were saved.
bool save_what_is_left(Publisher& publisher, const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    try {
      publisher.flush();
      return true;
    } catch (const Unavailable& error) {
      spdlog::debug("a driver that has failed waits for its shard: {}", error.what());
    } catch (const ClientError&) {
      break;  // All that could be saved is.
    }
  }
  return false;
}

/// A driver cannot sign on by itself. This does nothing to a port that is on, and is refused for a barred
/// one.
void sign_on_again(Publisher& publisher, const RawPort& port, const std::stop_token& stop) {
  if (publisher.progress({&port, 1}).at(0) == Tag::never()) return;
  publisher.send_sign(port, Sign::on);
  if (!save_what_is_left(publisher, stop)) publisher.flush();  // It throws the reason.
}

}  // namespace

/// A driver's crashes, on its own thread or on one that it started. Those may outlive the drivers.
class Drivers::Record final : public containment::Guardian {
 public:
  Record(containment::Legacy& legacy, FederateId port)
      : legacy_(legacy), port_(port), earlier_crashes_(legacy.driver_crashes(port)) {}

  [[nodiscard]] std::uint32_t earlier_crashes() const { return earlier_crashes_; }

  void begin() {
    legacy_.set_driver_crashes(port_, 0);  // A restart for another reason owes it no pause.
    began_ = std::chrono::steady_clock::now();
  }

  void count_crash() {
    legacy_.set_driver_crashes(
        port_, std::chrono::steady_clock::now() - began_ > long_run ? 1 : earlier_crashes_ + 1);
  }

  void lose_thread(containment::Offence offence, const void* place) override {
    legacy_.taint();
    if (has_lost_thread_.exchange(true)) return;
    count_crash();
    loss_ = {port_, offence, place};
    is_loss_untold_ = true;
  }

  std::optional<containment::Verdict> take_loss() {
    return is_loss_untold_.exchange(false) ? std::optional{loss_} : std::nullopt;
  }

 private:
  containment::Legacy& legacy_;
  FederateId port_;
  std::uint32_t earlier_crashes_;
  std::chrono::steady_clock::time_point began_;
  std::atomic<bool> has_lost_thread_ = false;
  std::atomic<bool> is_loss_untold_ = false;
  containment::Verdict loss_;
};

Drivers::Drivers(const std::vector<ShardSpec>& shards, const abi::Catalog& catalog, NodeId self,
                 std::string address, std::filesystem::path identity, std::function<Time()> now,
                 containment::Legacy& legacy, Overseer& overseer)
    : address_(std::move(address)),
      identity_(std::move(identity)),
      now_(std::move(now)),
      legacy_(legacy),
      overseer_(overseer) {
  for (const ShardSpec& shard : shards) {
    if (!shard.pinned || shard.copies.front().node != self) continue;
    for (std::uint32_t federate = 0; federate < shard.federates.size(); ++federate) {
      const abi::TypeInfo& info = shard.types[shard.federates[federate].type];
      const abi::Type* type = info.kind == abi::Kind::ingress ? catalog.find(info.name) : nullptr;
      if (type == nullptr) continue;
      const auto record = std::make_shared<Record>(legacy_, shard.federates[federate].id);
      running_.push_back({shard.federates[federate].name, record,
                          std::async(std::launch::async,
                                     [=, this, &shard] { keep_running(shard, federate, *type, record); })});
    }
  }
}

std::optional<std::string> Drivers::stuck_after(Duration wait) {
  const auto deadline = std::chrono::steady_clock::now() + wait;
  for (const Running& running : running_) {
    if (running.thread.wait_until(deadline) == std::future_status::timeout) return running.port;
  }
  return std::nullopt;
}

void Drivers::heed_lost_threads() {
  for (const Running& running : running_) {
    const std::optional<containment::Verdict> loss = running.record->take_loss();
    if (!loss) continue;
    spdlog::error("a thread of the driver of {} was stopped at {}: {}", running.port,
                  containment::locate(loss->place), describe(loss->offence));
    overseer_.memory_suspect({});
  }
}

void Drivers::keep_running(const ShardSpec& shard, std::uint32_t federate, const abi::Type& type,
                           const std::shared_ptr<Record>& record) {
  ::pthread_setname_np(::pthread_self(), "driver");
  const containment::Trap trap{legacy_};
  const FederateSpec& port = shard.federates[federate];
  const std::uint32_t crashes = record->earlier_crashes();
  if (crashes > 1) {
    // Each crash costs a restart of the whole node.
    const Duration pause = std::min(pause_after_two_crashes * (1 << std::min(crashes - 2, 10U)), long_run);
    const std::string text =
        fmt::format("the driver of {} has crashed {} times in a row, and is next tried in {}", port.name,
                    crashes, to_text(pause));
    spdlog::error("{}", text);
    overseer_.device_faults().raise(shard, federate, text, pause + FailureStreak::proving_time);
    if (!os::rest(pause, stop_.get_token())) return;
  }
  record->begin();
  containment::appoint(record);
  const auto shared = std::make_shared<SharedStreak>();
  const auto on_saved = [shared, &faults = overseer_.device_faults(), &shard, federate](Receipt) {
    const std::scoped_lock lock{shared->mutex};
    if (shared->streak.deliver(boot_time())) faults.clear(shard, federate);
  };
  const PublisherOptions options{.session = driver_session(port.name), .on_saved = on_saved};
  bool was_refused = false;
  while (true) {
    const auto failure =
        order::attempt(port.id, [&] { run_once(shard, federate, type, options, was_refused); });
    if (failure && failure->abandoned) {
      legacy_.pardon(port.id);  // Its port is sound, and the next process tries it again.
      record->count_crash();
      return spdlog::error("the driver of {} was stopped at {}: {}", port.name, heed_side_trap(overseer_),
                           failure->reason);
    }
    if (!failure || stop_.stop_requested()) return;
    spdlog::warn("the driver of {} failed, and starts again: {}", port.name, failure->reason);
    if (const std::scoped_lock lock{shared->mutex}; const auto lasts = shared->streak.fail(boot_time())) {
      overseer_.device_faults().raise(
          shard, federate, fmt::format("the driver of {} keeps failing: {}", port.name, failure->reason),
          *lasts);
    }
    if (!os::rest(restart_delay, stop_.get_token())) return;
  }
}

void Drivers::run_once(const ShardSpec& shard, std::uint32_t federate, const abi::Type& type,
                       const PublisherOptions& options, bool& was_refused) {
  const std::string& name = shard.federates[federate].name;
  std::unique_ptr<Publisher> publisher;
  RawPort port;
  while (port.name.empty()) {
    if (stop_.stop_requested()) return;
    try {
      publisher = client().publisher(options);
      port = publisher->raw_ports(name).at(0);
    } catch (const Unavailable& error) {
      spdlog::debug("the driver of {} waits for its node: {}", name, error.what());
    }
  }
  if (was_refused) sign_on_again(*publisher, port, stop_.get_token());
  try {
    order::instantiate(shard, federate, type)
        ->drive({publisher.get(), &port, client().origin(), stop_.get_token(), now_});
  } catch (...) {
    was_refused = !save_what_is_left(*publisher, stop_.get_token());
    throw;
  }
}

Client& Drivers::client() {
  const std::scoped_lock lock(client_mutex_);
  if (!client_)
    client_.emplace(std::vector{address_}, ClientOptions{.timeout = client_timeout, .identity = identity_});
  return *client_;
}

}  // namespace tw::node
