#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "client/connection.hpp"
#include "client/federation_clock.hpp"

namespace tw::client {

/// Stays connected to the directory of some node. Use it on its io_context's thread.
class DirectoryLink {
 public:
  struct Handlers {
    /// The topology is known for the first time. It gets the node's time, and whether that is confirmed.
    std::function<void(const ClockSample&, bool)> ready;
    std::function<void(protocol::StopOutcome)> exiting;
    /// Called now and then while an answer is overdue.
    std::function<void(const std::string&)> troubled;
    /// Every seed has turned down the first call, and would do so again.
    std::function<void()> shut_out;
  };

  DirectoryLink(boost::asio::io_context& io, const std::vector<Address>& seeds,
                std::shared_ptr<trust::Credentials> credentials, Handlers handlers,
                std::optional<Levels> levels = std::nullopt);

  /// Valid after `ready`. Only the nodes, and where the shards belong, change later.
  [[nodiscard]] const Topology& topology() const { return *topology_; }

  /// The question is asked again of other nodes until one answers.
  void ask(protocol::Question question, std::function<void(protocol::Answer)> answered);

  /// While somebody awaits word of an exit, it makes sure each second that its node is awake.
  void await_exit(bool awaited);

  /// The seeds that the topology has for no node.
  [[nodiscard]] std::vector<Address> unlisted_seeds() const;
  /// Asks now whether the nodes have changed, unless it has only just done so.
  void probe();
  /// The node answers at that seed, for as long as the directory gives the address that it gives now.
  void correct(NodeId node, const Address& seed);

  [[nodiscard]] std::string trouble() const;
  /// A node has turned it away, as one of another federation does, and none has answered since. Any thread
  /// may ask.
  [[nodiscard]] bool is_turned_away() const { return is_turned_away_; }
  /// The node that answers. Only while one does.
  [[nodiscard]] NodeId node() const { return candidates_[chosen_.value()].connection->welcome().node; }

 private:
  struct Candidate {
    Address address;
    std::unique_ptr<Connection> connection;
    std::string failure;
    bool refused = false;
    AnswerLimit limit;
    Duration called_at{};  // A boot time.
  };

  struct Pending {
    protocol::Question question;
    std::function<void(protocol::Answer)> answered;  // Null for a probe.
  };

  /// Nobody is waiting, so a fleet need not crowd the nodes that have just come back.
  [[nodiscard]] bool is_idle() const { return topology_ && pending_.empty() && !awaits_exit_; }
  void tick();
  void call(std::size_t candidate);
  void on_answer(std::size_t candidate, protocol::Answer answer);
  void adopt(std::size_t candidate, protocol::Overview overview);
  void take(const protocol::NodeChanges& changes);
  void drop(std::size_t candidate, const std::string& failure);

  boost::asio::io_context& io_;
  std::shared_ptr<trust::Credentials> credentials_;
  std::optional<Levels> levels_;
  Handlers handlers_;
  std::vector<Address> seeds_;
  std::vector<Candidate> candidates_;
  std::optional<std::size_t> chosen_;
  std::atomic<bool> is_turned_away_ = false;
  std::size_t calls_ = 0;  // Since the search began; candidates are called in turn.
  std::size_t first_ = 0;
  Instant next_round_at_{};  // While only probes wait.
  std::optional<Topology> topology_;
  std::map<std::pair<NodeId, Address>, Address> corrections_;
  std::uint64_t digest_ = 0;  // Of the last changes from the chosen node.
  Instant probed_at_ = steady_now();
  std::deque<Pending> pending_;
  Instant waiting_since_ = steady_now();
  bool awaits_exit_ = true;  // Until there are tunnels, only this link could tell of a change.
  Alarm alarm_;
};

}  // namespace tw::client
