#pragma once

#include "folder/data_folder.hpp"
#include "shard/names/claimant.hpp"

namespace tw::node {

/// Joins the node's Claimant to its code and its folder. It is for the main thread.
class Names {
 public:
  /// `folder` outlives this.
  explicit Names(const folder::DataFolder& folder);

  /// Claims the names of the types that the node may lead. Throws Error if they are known not to fit.
  void claim(const abi::Catalog& catalog, std::span<const ShardSpec* const> leadable);
  /// Call a few times a second. It saves what the node has learnt, and returns why its code is refused, if it
  /// is.
  std::optional<std::string> poll();

  [[nodiscard]] shard::Claimant& claimant() { return claimant_; }
  [[nodiscard]] const shard::Claimant& claimant() const { return claimant_; }

 private:
  const folder::DataFolder& folder_;
  shard::Claimant claimant_;
  std::shared_ptr<const shard::Claims> stored_ = claimant_.committed();
};

}  // namespace tw::node
