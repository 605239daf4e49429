#pragma once

#include <atomic>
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
class Hub : public Dense {
 public:
  /// An operator makes no tags, and must be able to ask a node that is alone. Its requests are not frozen, so
  /// it also needs nodes that share a level with it.
  enum class Awaits : std::uint8_t { any_node, confirmed_time };

  /// Throws ClientError.
  Hub(const std::vector<std::string>& addresses, ClientOptions options, Awaits awaits = Awaits::any_node,
      const std::stop_token& give_up = {}, std::shared_ptr<IoThread> thread = nullptr);
  ~Hub();
  Hub(const Hub&) = delete;
  Hub& operator=(const Hub&) = delete;

  [[nodiscard]] const ClientOptions& options() const { return options_; }
  IoThread& thread() { return *thread_; }
  boost::asio::io_context& io() { return io_; }
  /// Its nodes, and those of each shard, are for the hub's thread alone.
  [[nodiscard]] const Topology& topology() const { return directory_->topology(); }

  [[nodiscard]] const detail::HomeProcess& home() const { return home_; }
  /// Throws ClientError in a child of `fork`. Call it before taking any lock, which may be held there for
  /// good.
  void require_home() const { home_.require("client"); }

  FederationClock& clock() {
    require_home();
    return clock_;
  }

  /// Starts fetching what `latest().clock()` uses.
  void fetch_clock() const {
    prefetch(&home_);
    prefetch_all(&clock_);
    prefetch(&next_);
  }

  /// Throws ClientError for a certificate that the nodes would refuse an operator's requests from.
  void require_operator() const;

  /// Runs `work` on the hub's thread, and waits for its result.
  template <class Work>
  auto run(Work work) {
    require_home();
    return thread_->run(std::move(work));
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
  KnownNodes fetch_nodes();

  [[nodiscard]] bool is_turned_away() const { return directory_->is_turned_away(); }
  [[nodiscard]] bool is_outdated() const { return std::atomic_ref{topology().outdated}; }
  /// A new hub on the same thread, which begins with every node that this one has learnt of.
  std::shared_ptr<Hub> connect_again();
  /// After a change, a hub's numbers mean nothing. This gives one for the next generation, on the same
  /// thread, and waits for a node to answer if there is none yet. It lasts as long as this one.
  std::shared_ptr<Hub> successor();
  /// The last of those so far, or this one.
  Hub& latest();
  /// That, once it is not known to be outdated.
  Hub& current();
  /// Calls `work` with the current hub, and with the next if that fails because of a change. A client that
  /// has nothing open hears of one only by asking.
  template <class Work>
  auto with_current(Work work) {
    while (true) {
      Hub& hub = current();
      try {
        return work(hub);
      } catch (const ClientError&) {
        if (!hub.is_outdated()) throw;
      }
    }
  }

  // These ask about an earlier generation, of each node until one can tell.
  protocol::GenerationEnded end_of(std::uint32_t generation, const std::string& session);
  protocol::Ports find_ended_ports(const protocol::FindEndedPorts& question);
  protocol::Messages read_missed(const protocol::GetMissed& question);

  // The rest is for the hub's thread.

  DirectoryLink& directory() { return *directory_; }
  /// Null until a link has needed one.
  Tunnels* tunnels() { return tunnels_ ? &*tunnels_ : nullptr; }
  /// A link that pings, and reports its troubles to the user.
  std::unique_ptr<LeaderLink> link_to(ShardId shard, LeaderLink::Handlers handlers,
                                      Carrier carrier = Carrier::courier);
  void report(const std::string& trouble);
  /// `listener` hears of each stop that makes the nodes exit, until it is replaced by an empty one.
  void listen_for_exit(const void* owner, std::function<void(protocol::StopOutcome)> listener);

 private:
  template <class Expected>
  Expected ask(protocol::Question question);
  template <class Expected>
  Expected ask_around(const protocol::Question& question);
  void begin(const std::vector<Address>& seeds);
  void finish();
  void refresh_credentials();
  void take_first_sample(const ClockSample& sample, bool is_confirmed);
  void compare_clocks(const ClockSample& sample);

  detail::HomeProcess home_;
  std::vector<std::string> addresses_;
  ClientOptions options_;
  Awaits awaits_;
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
  std::atomic<std::size_t> last_to_tell_ = 0;  // Of the nodes that were asked around.
  std::mutex successor_mutex_;
  std::shared_ptr<Hub> successor_;
  std::atomic<Hub*> next_ = nullptr;  // The same, without the lock.
};

/// That hub, or a successor if the federation has changed.
std::shared_ptr<Hub> current_hub(const std::shared_ptr<Hub>& hub);

/// The hub of something that carries on through a change. Any thread may use it.
class FollowedHub {
 public:
  explicit FollowedHub(std::shared_ptr<Hub> first) : first_(std::move(first)) {}
  Hub* operator->() const { return current_; }
  Hub& operator*() const { return *current_; }
  [[nodiscard]] std::shared_ptr<Hub> shared() const { return {first_, current_.load()}; }
  void move_to(Hub& successor) { current_ = &successor; }

 private:
  std::shared_ptr<Hub> first_;
  std::atomic<Hub*> current_ = first_.get();
};

/// Calls `attempt` until it returns true, or throws a ClientError that waiting will not cure. `fail` gets
/// that.
std::jthread keep_trying(std::function<bool()> attempt, std::function<void(const std::string&)> fail);

}  // namespace tw::client
