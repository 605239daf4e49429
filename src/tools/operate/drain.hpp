#pragma once

#include <functional>

#include "client/operator.hpp"

namespace tw::operate {

/// Hears a line about what is being done or awaited.
using Progress = std::function<void(const std::string&)>;

/// One node and those that share a shard with it, which are all that its restart concerns.
class Neighbourhood {
 public:
  /// Throws Error if no node has that name.
  Neighbourhood(client::Operator& federation, const std::string& name, Progress progress);

  /// Asks them all afresh.
  const client::NodeState& look();
  [[nodiscard]] const client::NodeState& node() const { return survey_.nodes[node_]; }

  /// These throw Unavailable if the node does not confirm.
  void set_drained(bool drained) { federation_.tell(node_, protocol::Drain{drained}); }
  void restart(std::uint64_t process, bool installed = false) {
    federation_.tell(node_, protocol::Restart{process, installed});
  }

  /// Why stopping it would halt a shard, however long one waits. It needs no look.
  [[nodiscard]] std::vector<std::string> outages() const;

  // Each waits for at most `limit`, and returns what is then still in the way.

  /// Every other copy of its shards is current.
  std::vector<std::string> await_safety(Duration limit);
  /// The same, and it leads nothing that another copy could.
  std::vector<std::string> await_handover(Duration limit);
  /// Watches for that long, and returns at once if a shard that it gave away falls behind the clock.
  std::vector<std::string> watch_for_overload(Duration length);
  /// It is up, as another process than `earlier`, and its copies are current.
  std::vector<std::string> await_return(std::uint64_t earlier, Duration limit);
  /// It leads the shards that were planned for it. Those without deadlines take 5 s, and may be left out.
  std::vector<std::string> await_handback(Duration limit, bool bulk_too);

 private:
  /// By the copies as they were last seen. Returns whether there are more nodes to ask.
  bool find_neighbours();
  std::vector<std::string> await(Duration limit, const std::function<std::vector<std::string>()>& obstacles);
  [[nodiscard]] std::vector<std::string> risks() const;
  [[nodiscard]] bool leads(ShardId shard) const;
  /// Why there is no point in waiting.
  [[nodiscard]] std::optional<std::string> end_of_federation() const;

  client::Operator& federation_;
  Progress progress_;
  client::Survey survey_;
  NodeId node_ = 0;
  std::vector<ShardId> shards_;
  std::vector<NodeId> nodes_;
};

struct DrainResult {
  std::vector<std::string> outages;    // As Neighbourhood::outages.
  std::vector<std::string> obstacles;  // What waiting longer might have cured.

  [[nodiscard]] bool may_stop() const { return outages.empty() && obstacles.empty(); }
};

/// Moves leadership off the node, which stays drained whatever the result. Throws ClientError.
DrainResult drain(client::Operator& federation, const std::string& node, Duration limit, Progress progress);

/// Lets it lead again, and returns what still keeps its shards from it after `limit`.
std::vector<std::string> undrain(client::Operator& federation, const std::string& node, Duration limit,
                                 Progress progress);

}  // namespace tw::operate
