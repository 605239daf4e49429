#pragma once

#include <functional>
#include <set>

#include "shard/lead/leader.hpp"
#include "shard/move/mover.hpp"
#include "shard/serve/detours.hpp"

namespace tw::shard {

/// A follower asks its leader this for a client that cannot hear it. A leader that serves gives its term.
struct Probe {
  std::optional<Term> answer;
};

/// Checks clients' requests against their permits. It answers those that any copy can, and passes the rest to
/// the leader, here or by a detour. It tells clients when this copy begins to serve, and when it ends.
class ClientRouter {
 public:
  using GetStatus = std::function<protocol::ShardStatus(bool brief)>;

  ClientRouter(const CopyContext& copy, replication::Consensus& consensus, Detours& detours, Mover& mover,
               GetStatus status)
      : copy_(copy), consensus_(consensus), detours_(detours), mover_(mover), status_(std::move(status)) {}

  /// `leader` is null unless this copy has one.
  void on_frame(ClientId client, ByteView frame, const protocol::Permit& permit, Leader* leader);
  void on_closed(ClientId client, Leader* leader);
  void on_detour_frame(WorkerAddress from, const DetourFrame& frame, Leader* leader);
  void on_probe(WorkerAddress from, Probe probe);
  void on_serving();
  void on_step_down();
  /// Returns when to call it again at the latest.
  Duration poll(Duration now, Leader* leader);

 private:
  [[nodiscard]] std::optional<WorkerAddress> leader_elsewhere() const;
  void find_leader(ClientId client);
  void open_detour(ClientId client, const protocol::Permit& permit);

  const CopyContext& copy_;
  replication::Consensus& consensus_;
  Detours& detours_;
  Mover& mover_;
  GetStatus status_;
  bool serving_ = false;
  std::set<ClientId> served_;    // By the leader.
  std::set<ClientId> watching_;  // For this copy to serve.
  std::set<ClientId> seeking_;   // They wait for the answer to a probe.
  Duration next_probe_ = Duration::min();
};

}  // namespace tw::shard
