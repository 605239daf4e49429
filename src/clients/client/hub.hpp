#pragma once

#include <boost/asio/post.hpp>
#include <condition_variable>
#include <future>
#include <map>
#include <stop_token>

#include "client/clock_poll.hpp"
#include "client/directory_link.hpp"
#include "client/leader_link.hpp"
#include "client/tunnels.hpp"
#include "tagwarden/client.hpp"
#include "tagwarden/client_process.hpp"

namespace tw::client {

/// A client's thread, its tunnels and its link to the directory. Calls that wait are for other threads.
class Hub {
 public:
  /// Waits for a node to answer. Throws ClientError.
  Hub(const std::vector<std::string>& addresses, ClientOptions options, const std::stop_token& give_up = {});
  ~Hub();
  Hub(const Hub&) = delete;
  Hub& operator=(const Hub&) = delete;

  [[nodiscard]] const ClientOptions& options() const { return options_; }
  IoThread& thread() { return *thread_; }
  boost::asio::io_context& io() { return io_; }
  /// Its nodes are for the hub's thread alone.
  [[nodiscard]] const Topology& topology() const { return directory_->topology(); }

  [[nodiscard]] const detail::HomeProcess& home() const { return home_; }
  /// Throws ClientError in a child of `fork`. Call it before taking any lock, which may be held there for
  /// good.
  void require_home() const { home_.require("client"); }

  FederationClock& clock() {
    require_home();
    return clock_;
  }

  /// Throws ClientError for a certificate that the nodes would refuse an operator's requests from.
  void require_operator() const;

  /// Runs `work` on the hub's thread, and waits for its result.
  template <class Work>
  auto run(Work work) {
    require_home();
    std::packaged_task<decltype(work())()> task(std::move(work));
    auto result = task.get_future();
    boost::asio::post(io_, [task = std::move(task)]() mutable { task(); });
    return result.get();
  }

  /// Whether something came within the timeout. `came_by(instant)` waits for it. Time in which this process
  /// is paused, or the hub's thread is in a callback, hardly counts, since no node could be heard then.
  bool within_timeout(const std::function<bool(Instant)>& came_by);
  template <class Predicate>
  bool within_timeout(std::condition_variable& changed, std::unique_lock<std::mutex>& lock, Predicate done) {
    if (done()) return true;
    lock.unlock();
    const bool came = within_timeout([&](Instant until) {
      std::unique_lock held(*lock.mutex());
      return changed.wait_until(held, until, done);
    });
    lock.lock();
    return came || done();
  }

  /// Each waits for the directory. They throw ClientError for an unknown name or a port of another type.
  protocol::Ports find_ports(const protocol::Question& question, const Schema* expected, const Facts& facts);
  protocol::Federates find_federates(const std::string& pattern);
  protocol::StoredPlan fetch_plan();

  // The rest is for the hub's thread.

  DirectoryLink& directory() { return *directory_; }
  /// A link that pings, and reports its troubles to the user.
  std::unique_ptr<LeaderLink> link_to(ShardId shard, LeaderLink::Handlers handlers);
  void report(const std::string& trouble);
  /// `listener` hears of each stop that makes the nodes exit, until it is replaced by an empty one.
  void listen_for_exit(const void* owner, std::function<void(protocol::StopOutcome)> listener);

 private:
  template <class Expected>
  Expected ask(protocol::Question question);
  void begin(const std::vector<Address>& seeds);
  void finish();
  void refresh_credentials();
  void take_first_sample(const ClockSample& sample);
  void compare_clocks(const ClockSample& sample);

  detail::HomeProcess home_;
  ClientOptions options_;
  std::shared_ptr<trust::Credentials> credentials_;
  std::atomic<bool> shut_out_ = false;
  std::shared_ptr<IoThread> thread_;
  boost::asio::io_context& io_ = thread_->io;
  std::promise<void> ready_;
  FederationClock clock_{{.wall = [this] { return os::wall_time() - topology().origin; }}};
  std::optional<Duration> told_ahead_;  // While the user knows that the clock is wrong.
  // These come and go on the thread, which may outlive the hub.
  std::optional<DirectoryLink> directory_;
  std::optional<Tunnels> tunnels_;
  std::optional<Alarm> refresh_;
  std::optional<ClockPoll> clock_poll_;
  std::map<const void*, std::function<void(protocol::StopOutcome)>> exit_listeners_;
  Instant next_report_{};
};

}  // namespace tw::client
