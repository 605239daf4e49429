#pragma once

// Spreads the list of nodes, and the addresses of those that have moved. A node passes news on to three
// others, chosen so that it reaches 1,000 nodes in ten steps. It also asks one now and then, in case it
// missed some.

#include <functional>
#include <map>

#include "client/connection.hpp"
#include "net/station.hpp"

namespace tw::node {

/// Use it on its io_context's thread.
class Gossip {
 public:
  /// It is to put the news into the station's map, or throw Error.
  using Adopt = std::function<void(const KnownNodes&)>;

  /// `planned` outlives this.
  Gossip(boost::asio::io_context& io, const net::Station& station, KnownNodes known, const Cluster& planned,
         Adopt adopt);

  /// The `neighbours` must have this node's address, so they are asked first and most.
  void start(std::vector<NodeId> neighbours);
  void ask_soon();
  void hear(const KnownNodes& news);
  /// Throws Error.
  protocol::NodeGossip answer(const protocol::NodeGossip& told);
  [[nodiscard]] protocol::NodeChanges changes_since(std::uint64_t digest) const;

 private:
  void tick();
  void call(NodeId node, bool tells);
  void on_answer(const protocol::NodeGossip& answer, bool was_told);
  /// Another node would call this one at `believed`, and was first given it at `first`.
  void correct(const NodeAddress& believed, const NodeAddress& first);
  [[nodiscard]] std::vector<NodeId> current_nodes() const;

  boost::asio::io_context& io_;
  const net::Station& station_;
  KnownNodes known_;
  std::uint64_t digest_;
  const Cluster& planned_;
  Adopt adopt_;
  client::Topology expected_;
  std::vector<NodeId> neighbours_;
  std::map<NodeId, std::unique_ptr<client::Connection>> calls_;
  std::size_t rounds_ = 0;
  bool was_answered_ = false;
  bool is_behind_ = true;  // As far as it knows.
  client::Alarm alarm_{io_, [this] { tick(); }};
};

}  // namespace tw::node
