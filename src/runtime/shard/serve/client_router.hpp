#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <map>
#include <set>

#include "shard/lead/leader.hpp"

namespace tw::shard {

/// Checks clients' requests against their permits. It answers those that any copy can, and passes the rest to
/// this copy's leader.
class ClientRouter {
 public:
  using GetStatus = std::function<protocol::ShardStatus(bool brief)>;
  using LeaderNode = std::function<NodeId()>;
  /// Returns false if it knows of no leader.
  using PassOn = std::function<bool(ClientId, const protocol::Permit&)>;

  ClientRouter(const CopyContext& copy, GetStatus status, LeaderNode leader_node, PassOn pass_on)
      : copy_(copy),
        status_(std::move(status)),
        leader_node_(std::move(leader_node)),
        pass_on_(std::move(pass_on)) {}

  /// `leader` is null unless this copy has one.
  void on_frame(ClientId client, ByteView frame, const protocol::Permit& permit, Leader* leader);
  void on_closed(ClientId client, Leader* leader);

  [[nodiscard]] bool is_serving() const { return serving_; }
  /// How long its clients need to shake hands with a node that has come back. One that has to do so in a
  /// handover misses a few ticks, which is worth it only to relieve a crowded thread.
  [[nodiscard]] Duration time_to_redial(bool is_crowded) const;
  /// Calls the clients over as soon as this copy stands unopposed. Their round trip then overlaps the vote
  /// and the first commit.
  void follow_election(const replication::Consensus& consensus);
  /// Tells the clients that await that, and serves what they have sent ahead.
  void start_serving(Leader& leader);
  /// Sends the leader's clients elsewhere.
  void stop_serving();

 private:
  struct SentAhead {
    protocol::Permit permit;
    std::vector<Bytes> frames;
  };

  [[nodiscard]] bool is_taking_over() const { return gives_up_at_.has_value(); }
  [[nodiscard]] Bytes public_status() const;
  [[nodiscard]] Bytes redirection() const;
  void announce_takeover();
  void end_takeover(Leader* leader);

  const CopyContext& copy_;
  GetStatus status_;
  LeaderNode leader_node_;
  PassOn pass_on_;
  bool serving_ = false;
  boost::unordered_flat_set<ClientId> served_;  // By the leader.
  std::set<ClientId> awaiting_takeover_;
  Term announced_term_ = 0;
  std::optional<Duration> gives_up_at_;  // Set from then until it serves.
  std::map<ClientId, SentAhead> awaiting_service_;
  std::size_t bytes_ahead_ = 0;
};

}  // namespace tw::shard
