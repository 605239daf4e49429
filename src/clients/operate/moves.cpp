#include "operate/moves.hpp"

#include <fmt/core.h>

#include <thread>

#include "base/error.hpp"

namespace tw::operate {
namespace {

constexpr Duration between_looks = std::chrono::milliseconds{100};

class Moves {
 public:
  Moves(client::Operator& federation, const MoveOptions& options)
      : federation_(federation),
        options_(options),
        survey_(federation.survey()),
        node_(survey_.find_node(options.node)),
        to_(options.to.empty() ? none : survey_.find_node(options.to)) {
    for (const ShardId shard : options.shards) {
      if (shard >= survey_.shards.size())
        throw Error("there is no shard {}; `tagwarden status --all` lists them", shard);
    }
  }

  MoveResult away() {
    for (const ShardId shard : chosen_shards()) {
      const std::size_t place = place_of(shard, node_);
      if (place != none) {
        move(shard, place, to_);
      } else if (!options_.shards.empty()) {
        throw Error("{} has no copy of shard {}", options_.node, shard);
      }
    }
    return std::move(result_);
  }

  MoveResult back() {
    for (const ShardId shard : chosen_shards()) {
      const std::vector<NodeId>& planned = survey_.shards[shard].planned;
      const std::size_t place = std::ranges::find(planned, node_) - planned.begin();
      if (place < planned.size() && place != place_of(shard, node_)) move(shard, place, node_);
    }
    return std::move(result_);
  }

  MoveResult lost(bool vouch) {
    if (!survey_.nodes[node_].failure)
      throw Error("{0} answers, so it is not lost. `tagwarden move {0}` moves its copies", options_.node);
    for (const ShardId shard : chosen_shards()) {
      if (!vouch || place_of(shard, node_) == none) continue;
      for (const client::CopyState& copy : survey_.shards[shard].copies) {
        if (is_waiting(copy)) federation_.request(shard, copy.node, protocol::DoWithout{node_});
      }
    }
    may_need_vouching_ = !vouch;
    return away();
  }

 private:
  static bool is_waiting(const client::CopyState& copy) {
    return copy.status && copy.status->role == "recovering";
  }
  [[nodiscard]] const std::string& name_of(NodeId node) const { return survey_.nodes[node].entry.name; }

  [[nodiscard]] std::vector<ShardId> chosen_shards() const {
    std::vector<ShardId> shards = options_.shards;
    for (ShardId shard = 0; options_.shards.empty() && shard < survey_.shards.size(); ++shard)
      shards.push_back(shard);
    return shards;
  }

  [[nodiscard]] std::size_t place_of(ShardId shard, NodeId node) const {
    const client::CopyState* copy = survey_.shards[shard].copy_on(node);
    return copy == nullptr ? none : copy - survey_.shards[shard].copies.data();
  }

  /// A node that did not answer at first is not waited for each time.
  void look(ShardId shard) {
    std::vector<NodeId> nodes;
    for (const client::CopyState& copy : survey_.shards[shard].copies) {
      if (!survey_.nodes[copy.node].failure || survey_.shards[shard].leader() == nullptr)
        nodes.push_back(copy.node);
    }
    federation_.update(survey_, nodes, true);
  }

  struct Step {
    std::string obstacle;  // Empty once the move is over.
    bool is_final = false;
  };

  Step step(ShardId id, std::size_t place, const protocol::MoveCopy& request) {
    look(id);
    const client::ShardState& shard = survey_.shards[id];
    if (shard.copies.size() != copies_to_move_one)
      return {"only a shard with three copies can move one", true};
    if (shard.pinned && place == 0) return {"the shard is pinned to that node", true};
    const client::CopyState* leader = shard.leader();
    const bool lacks_one = std::ranges::any_of(shard.copies, [](const auto& copy) { return !copy.status; });
    if (leader == nullptr && lacks_one && shard.unfilled() != nullptr)
      return {"a copy that has just moved is still empty. `tagwarden status` says how to go on", true};
    if (leader == nullptr && may_need_vouching_ && std::ranges::any_of(shard.copies, is_waiting)) {
      return {
          "a copy has restarted since, and waits to hear from it. Add --vouch if you are sure that nothing "
          "on disk was lost on the nodes that remain",
          true};
    }
    if (leader == nullptr) return {"the shard has no leader"};
    if (shard.copies[place].node == request.from) {
      const client::Operator::Outcome outcome = federation_.request(id, leader->node, request);
      if (outcome.refusal) return {*outcome.refusal, true};
    } else if (leader->status->roster.version == shard.version && leader->status->roster.filling != place) {
      return {};
    }
    return {leader->status->moving.empty() ? "its leader has yet to act" : leader->status->moving};
  }

  void move(ShardId shard, std::size_t place, NodeId to) {
    const NodeId from = survey_.shards[shard].copies[place].node;
    const auto give_up_at = std::chrono::steady_clock::now() + options_.limit;
    Step last;
    for (;; std::this_thread::sleep_for(between_looks)) {
      last = step(shard, place, {from, to});
      if (last.obstacle.empty() || last.is_final || std::chrono::steady_clock::now() > give_up_at) break;
    }
    if (!last.obstacle.empty())
      return result_.obstacles.push_back(
          fmt::format("shard {} on {}: {}", shard, name_of(from), last.obstacle));
    result_.moved.push_back({shard, name_of(from), name_of(survey_.shards[shard].copies[place].node)});
    if (options_.progress)
      options_.progress(
          fmt::format("shard {}: moved from {} to {}", shard, name_of(from), result_.moved.back().to));
  }

  client::Operator& federation_;
  const MoveOptions& options_;
  client::Survey survey_;
  NodeId node_;
  NodeId to_;
  bool may_need_vouching_ = false;
  MoveResult result_;
};

}  // namespace

MoveResult move_away(client::Operator& federation, const MoveOptions& options) {
  return Moves{federation, options}.away();
}

MoveResult move_back(client::Operator& federation, const MoveOptions& options) {
  return Moves{federation, options}.back();
}

MoveResult declare_lost(client::Operator& federation, const MoveOptions& options, bool vouch) {
  return Moves{federation, options}.lost(vouch);
}

}  // namespace tw::operate
