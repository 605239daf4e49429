#pragma once

// Chooses the copies that move when nodes come and go. It moves as few as it can: those of a retired node,
// enough to give a new node its share, and enough to relieve a node that has had to take a lead.

#include <span>
#include <vector>

#include "model/plan.hpp"

namespace tw::apply {

class Balance {
 public:
  /// By shard. Of its homes, the leader's is the first.
  using Nodes = std::vector<std::vector<NodeId>>;

  /// `loads` is the work of leading each shard. `holders` says where the copies are now. What is passed by
  /// reference outlives this.
  Balance(const Plan& plan, const Cluster& cluster, std::span<const double> loads, Nodes homes,
          const Nodes& holders, std::vector<NodeId> newcomers);

  /// It takes two copies to shut a third out, and only its first node may lead a pinned shard.
  static bool can_move(const ShardSpec& shard, std::size_t copy);

  /// Changes the homes. If too few nodes or racks are left for a shard, it returns that.
  std::optional<ShardId> settle();
  [[nodiscard]] const Nodes& homes() const { return homes_; }

 private:
  struct Copy {
    ShardId shard = 0;
    std::uint32_t number = 0;
  };

  struct Burden {
    double load = 0;
    int leads = 0;
    int realtime_leads = 0;
    bool has_python = false;
  };

  [[nodiscard]] NodeId home_of(Copy copy) const { return homes_[copy.shard][copy.number]; }
  [[nodiscard]] double weight(Copy copy) const;
  /// The node's realtime leads, if that copy is one.
  [[nodiscard]] int leads_like(Copy copy, NodeId node) const;
  [[nodiscard]] bool fits(Copy copy, NodeId node) const;
  [[nodiscard]] bool can_run(Copy copy, NodeId node) const;
  [[nodiscard]] NodeId best_home_for(Copy copy) const;
  /// How much nearer to even that move brings the two nodes. Zero if it is not worth making.
  [[nodiscard]] double gain(Copy copy, NodeId node) const;
  [[nodiscard]] int crowding(Copy copy, NodeId node) const;
  void lead_where_least_crowded(ShardId shard);
  void employ_newcomers();
  void relieve(NodeId node);
  void move(Copy copy, NodeId node);
  void count(Copy copy, int sign);

  const Plan& plan_;
  const Cluster& cluster_;
  std::span<const double> loads_;
  Nodes homes_;
  const Nodes& holders_;
  std::vector<NodeId> newcomers_;
  std::vector<Copy> movable_;  // The heaviest first.
  std::vector<Burden> burdens_;
  std::vector<bool> is_python_;  // By shard.
  double mean_load_ = 0;
};

}  // namespace tw::apply
