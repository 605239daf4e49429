#pragma once

// A shard makes a sink when it first has a message for it, and drops it with its leadership. A fail-safe must
// work when there is neither. So the node makes such sinks itself before it opens any log, keeps them until
// it exits, and lends them to the shard through the catalog.

#include <array>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <deque>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "model/shard_spec.hpp"
#include "node/surroundings.hpp"
#include "order/user_code.hpp"
#include "tagwarden/client_watchdog.hpp"

namespace tw::node {

/// Watches the sinks that are pinned to this node and have a command period. One's failure is its own.
class FailSafes : containment::LastDuty {
 public:
  /// Returns once each has been opened, has failed to, or is slow about it. That goes on in the background.
  FailSafes(const std::vector<ShardSpec>& shards, abi::Catalog catalog, NodeId self, bool realtime,
            std::function<Time()> now, containment::Containment& containment, Overseer& overseer);
  /// Stops the devices, if nobody has.
  ~FailSafes() override;
  FailSafes(const FailSafes&) = delete;
  FailSafes& operator=(const FailSafes&) = delete;

  /// The catalog for the node's workers.
  [[nodiscard]] const abi::Catalog& catalog() const { return catalog_; }

  [[nodiscard]] bool has_devices() const { return !watched_.empty(); }

  /// Fires every fail-safe, unless it has before, and no command is fresh from now on. Returns whether all
  /// have ended within `patience`.
  bool stop_devices(Duration patience);
  /// Returns whether no `open` is under way within `patience`. Destroying this would wait for it.
  bool stop_opening(Duration patience);

 private:
  class LentSink;
  class LendingType;
  struct Bank;

  struct Watched {
    const ShardSpec& shard;
    std::uint32_t federate = 0;
    const abi::Type& type;
    Bank& bank;
    std::size_t position = 0;  // In its bank.
    std::unique_ptr<abi::Instance> sink;
    const LateJudge* judge = nullptr;  // The sink, if it is one.
    std::string why_closed;
    std::atomic<bool> opening = false;
    std::atomic<bool> open = false;
    std::atomic<bool> has_lapsed = false;
    std::atomic<bool> at_fault = false;  // That is on record.
    std::atomic<bool> delivery_abandoned = false;
    std::atomic<bool> abandoned = false;  // Its `open` or its fail-safe was, so this process calls neither.

    [[nodiscard]] const FederateSpec& spec() const { return shard.federates[federate]; }
  };

  struct Bank {
    std::vector<Watched*> devices;
    std::optional<Watchdog> watchdog;
  };

  void watch(Bank& bank, bool realtime, bool python);
  void open_all(const std::stop_token& stop);
  /// Returns whether the call has ended within `turn`.
  bool have_opened(Watched& device, Duration turn);
  void open(Watched& device);
  /// Returns where a call was stopped that crashed or ran too long, and has the node restart.
  std::optional<std::string> heed(Watched& device, const order::Failure& failure);
  void fire(Watched& device);
  /// Logs it, and makes it a trouble until the device is under control again.
  void complain(Watched& device, const std::string& text);
  void absolve(Watched& device);
  void discharge() override;

  abi::Catalog catalog_;
  std::function<Time()> now_;
  containment::Containment& containment_;
  Overseer& overseer_;
  Duration started_ = boot_time();
  std::deque<Watched> watched_;
  std::map<std::string, Watched*, std::less<>> by_name_;
  std::array<Bank, 2> banks_;  // In C++ and in Python, so that the former never wait for the GIL.
  boost::asio::io_context openings_;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> more_{openings_.get_executor()};
  std::atomic<std::size_t> busy_openers_ = 0;
  std::vector<std::jthread> openers_;
  std::jthread usher_;  // Gives the openers their work.
};

}  // namespace tw::node
