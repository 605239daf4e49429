#pragma once

#include <utility>
#include <vector>

#include "protocol/client_messages.hpp"

namespace tw::shard {

/// The last few times that this copy took the lead from another, for its status. The log has them all.
class RecentTakeovers {
 public:
  void on_leader_heard(NodeId node) { last_leader_ = node; }

  void on_leading(Time now, TakeoverCause cause) {
    if (last_leader_ == none) return;
    if (all_.size() == most_kept) all_.erase(all_.begin());
    all_.push_back({now, std::exchange(last_leader_, none), cause});
  }

  [[nodiscard]] const std::vector<protocol::TookOver>& all() const { return all_; }

 private:
  static constexpr std::size_t most_kept = 4;

  NodeId last_leader_ = none;
  std::vector<protocol::TookOver> all_;
};

}  // namespace tw::shard
