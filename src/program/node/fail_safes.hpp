#pragma once

// A shard makes a sink when it first has a message for it, and drops it with its leadership. A fail-safe must
// work when there is neither. So the node makes such sinks itself before it opens any log, keeps them until
// it exits, and lends them to the shard through the catalog. What it leaves running is stopped by its
// fail-safe process.

#include <array>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <deque>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "model/shard_spec.hpp"
#include "node/fail_safe_process.hpp"
#include "node/setup.hpp"
#include "node/surroundings.hpp"
#include "order/user_code.hpp"
#include "tagwarden/client_lookout.hpp"

namespace tw::node {

/// Watches the sinks that are pinned to this node and have a command period. One's failure is its own.
class FailSafes : containment::LastDuty {
 public:
  /// Returns once each has been opened, has failed to, or is slow about it. That goes on in the background.
  FailSafes(const Setup& setup, bool realtime, containment::Containment& containment, Overseer& overseer);
  /// Stops the devices, if nobody has.
  ~FailSafes() override;
  FailSafes(const FailSafes&) = delete;
  FailSafes& operator=(const FailSafes&) = delete;

  /// The catalog for the node's workers.
  [[nodiscard]] const abi::Catalog& catalog() const { return catalog_; }

  /// The main thread calls this a few times a second.
  void tend_process() {
    if (process_) process_->replace_if_dead();
  }

  /// Fires every fail-safe, unless it has before, and no command is fresh from now on. Returns whether all
  /// have ended within `patience`.
  bool stop_devices(Duration patience);
  /// Gives the last stops some time to arrive, before their sockets are closed.
  void await_lines() const;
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
    DeviceState* state = nullptr;
    std::unique_ptr<abi::Instance> sink;
    const LateJudge* judge = nullptr;  // The sink, if it is one.
    std::string why_closed;
    std::atomic<bool> opening = false;
    std::atomic<bool> open = false;
    std::atomic<bool> has_lapsed = false;
    std::atomic<bool> obeying_fresh = false;
    std::atomic<bool> stop_failed = false;  // And it has had no fresh command since.
    std::atomic<bool> at_fault = false;     // That is on record.
    std::atomic<bool> delivery_abandoned = false;
    std::atomic<bool> abandoned = false;  // Its `open` or its fail-safe was, so this process calls neither.

    [[nodiscard]] const FederateSpec& spec() const { return shard.federates[federate]; }
    void expect_command_after(Duration time) const {
      state->expect_command_by(later_by(later_by(time, spec().command_period), spec().deadline));
    }
  };

  struct Bank {
    std::vector<Watched*> devices;
    std::optional<detail::Lookout> watchdog;
  };

  void start_process();
  void watch(Bank& bank, bool realtime, bool python);
  /// Returns whether they are this process's to open within `patience`.
  [[nodiscard]] bool await_devices(Duration patience, const std::stop_token& stop) const;
  void open_all(const std::stop_token& stop);
  /// Returns whether the call has ended within `turn`.
  bool have_opened(Watched& device, Duration turn);
  void open(Watched& device);
  /// Returns where a call was stopped that crashed or ran too long, and has the node restart.
  std::optional<std::string> heed(Watched& device, const order::Failure& failure);
  void fire(Watched& device);
  void retry_failed_stops();
  /// Logs it, and makes it a trouble until the device is under control again.
  void complain(Watched& device, const std::string& text);
  void absolve(Watched& device);
  void discharge() override;

  const Setup& setup_;
  abi::Catalog catalog_;
  containment::Containment& containment_;
  Overseer& overseer_;
  std::optional<FailSafeProcess> process_;
  Duration started_{};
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
