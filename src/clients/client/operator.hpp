#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/survey.hpp"
#include "tagwarden/client.hpp"

namespace tw::client {

class Connection;
class Hub;
class LeaderCall;

/// An operator's requests. Each call blocks, and throws ClientError.
class Operator {
 public:
  Operator(const std::vector<std::string>& addresses, const ClientOptions& options);
  ~Operator();
  Operator(const Operator&) = delete;
  Operator& operator=(const Operator&) = delete;

  /// Asks every node at once. Those that are silent for the timeout count as unreachable.
  Survey survey();
  /// From now on a survey hardly waits for a silent node that did not answer the last one, or whose shards go
  /// on without it. For any other that says nothing at all, it waits 10 s at most.
  void pass_over_absent_nodes() { passes_over_absent_ = true; }
  /// Asks briefly, and only the nodes that may have those shards. It first waits for that list of nodes.
  Survey survey(const std::vector<ShardId>& shards, std::uint64_t nodes_version);
  /// The nodes and shards, with nobody asked yet.
  Survey outline();
  /// Asks just those nodes. `brief` spares their leaders a pass over the federates.
  void update(Survey& survey, const std::vector<NodeId>& nodes, bool brief);

  /// Sends a Drain, a Restart or a Promise. Throws Unavailable if the node does not confirm it.
  void tell(NodeId node, const protocol::Question& order);

  /// See protocol::MoveDevices. Throws ClientError.
  void move_devices(const protocol::NodeEntry& node, std::vector<TypeCode> modules);

  /// Throws ClientError.
  protocol::Installed installed_on(const protocol::NodeEntry& node);

  /// The name must be that of exactly one federate.
  protocol::FederateEntry locate(const std::string& name);
  /// Nothing if that node does not lead the shard, or does not answer.
  std::optional<protocol::Explanation> explain(ShardId shard, NodeId leader, const protocol::Explain& asked);

  /// A request has found that the federation was changed in a stop, so that only a new Operator can reach it.
  [[nodiscard]] bool is_outdated() const;

  protocol::StoredPlan fetch_plan();
  KnownNodes fetch_nodes();
  /// From the first node within reach that offers it.
  std::optional<Bytes> download(const std::string& name);
  /// From that node alone. None if it is out of reach.
  std::optional<Bytes> download(const protocol::NodeEntry& node, const std::string& name);
  /// Sends each shard's request to the copy that is likeliest to lead it, all side by side. Only leaders'
  /// replies are returned. For the other shards, the next call tries another copy. Leaders stay connected,
  /// since a handshake costs far more than a request.
  std::map<ShardId, protocol::Reply> ask_leaders(const std::map<ShardId, protocol::Request>& requests,
                                                 Duration patience);

  /// The connection stays, until another shard is asked. None if no leader answers in time.
  std::optional<protocol::Reply> ask_leader(ShardId shard, const protocol::Request& request,
                                            Duration patience);

  /// The name of a federate that a status gives by number.
  std::string federate_name(ShardId shard, std::uint32_t federate);

  struct Released {
    std::string name;
    std::optional<history::Quarantine> again;  // It failed as soon as it ran.
  };

  /// Releases those of the federates that are in quarantine, and waits until each has got past the tag at
  /// which it failed, or has failed again.
  std::vector<Released> release(const std::string& pattern);
  std::vector<Released> release(const std::vector<protocol::FederateEntry>& named);

  /// Signs off the ingress ports that the patterns name, and the seats of `holder`, in their clients' stead.
  /// Returns how each port stands, unless its stream has ended.
  protocol::Tenures force_off(const std::vector<std::string>& patterns, const std::string& holder);
  /// Lets them sign on again. Returns those that were barred.
  std::vector<std::string> readmit(const std::vector<std::string>& patterns, const std::string& holder);

  struct Posts {
    std::vector<protocol::Post> all;
    std::vector<ShardId> unanswered;
    std::vector<protocol::Reader> readers{};
  };

  /// It also asks who reads those channels of those shards.
  Posts fleet(const std::map<ShardId, std::vector<std::uint32_t>>& channels = {});

 private:
  void look_for_copies(Survey& survey, std::vector<NodeId> nodes, const std::vector<ShardId>& shards,
                       bool brief = false);

  struct Parole;
  /// These two ask the leaders in `state`, and return how many federates they took a stage further.
  std::size_t request_releases(const Survey& state, std::vector<Parole>& paroles);
  std::size_t look_for_progress(const Survey& state, std::vector<Parole>& paroles);

  std::unique_ptr<Hub> hub_;
  std::unique_ptr<LeaderCall> call_;
  std::map<std::pair<ShardId, std::uint32_t>, std::string> names_;
  bool passes_over_absent_ = false;
  std::set<NodeId> unanswered_;  // When they were last surveyed.
  std::map<ShardId, NodeId> likely_leaders_;
  std::map<ShardId, std::unique_ptr<Connection>> to_leaders_;  // They end on the hub's thread.
};

}  // namespace tw::client
