#pragma once

#include <map>
#include <stop_token>

#include "black_box/requests.hpp"

namespace tw::black_box {

/// Answers requests from one black box. On a running node it adds what is only in the logs so far.
class Desk {
 public:
  struct Node {
    const folder::FolderView& folder;
    std::function<BlackBoxSpec()> spec;
    /// If the node leads that shard: its term, and its last committed entry.
    std::function<std::optional<storage::Position>(ShardId)> leads;
    std::stop_token leaving;
    /// Whether it has no copy of any shard.
    std::function<bool()> is_standby;
  };

  explicit Desk(fs::path box) : box_(std::move(box)) {}
  explicit Desk(Node node) : node_(std::move(node)) {}

  /// Gives the encoded reply. Throws std::exception.
  Bytes answer(const Request& request);

 private:
  [[nodiscard]] Contents reply(GetContents asked) const;
  [[nodiscard]] Bytes reply(const GetPlan& asked) const;
  [[nodiscard]] std::optional<Bytes> reply(const GetCode& asked) const;
  Offers reply(const FindBlocks& asked);
  std::vector<Bytes> reply(const GetBlock& asked);
  [[nodiscard]] std::optional<WallSpan> reply(const AddMark& asked) const;

  /// Null unless a node runs that generation here.
  [[nodiscard]] const Node* running(const folder::Identity& generation) const;
  [[nodiscard]] fs::path home_of_plan(const folder::Identity& generation) const;
  const ShardSpec& spec_of(const folder::Identity& generation, ShardId shard);
  storage::LogReader& log_of(const Node& node, ShardId shard);
  /// These begin no later than the round that has the entry `needed`.
  void offer_recorded(const FindBlocks& asked, Index needed, Offers& offers) const;
  void offer_logged(const Node& node, const FindBlocks& asked, Index needed, Offers& offers);

  fs::path box_;
  std::optional<Node> node_;
  std::optional<std::pair<folder::Identity, Plan>> plan_;
  std::map<ShardId, storage::LogReader> logs_;  // Opening one reads its newest segment whole.
};

}  // namespace tw::black_box
