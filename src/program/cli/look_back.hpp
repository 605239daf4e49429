#pragma once

// What `history` and `replay` have in common. They read nodes' data folders, black boxes or a running
// cluster.

#include "audit/listing.hpp"
#include "cli/connect.hpp"
#include "replay/shard_replay.hpp"

namespace tw::cli {

struct PastOptions {
  std::vector<std::filesystem::path> folders;
  ConnectOptions connect;
  std::vector<std::string> federates;
  std::string vehicle;
  WallSpan span;
  std::vector<std::filesystem::path> modules;

  void add_to(CLI::App& command);
  [[nodiscard]] bool is_narrow() const { return !vehicle.empty() || span != WallSpan{}; }
};

struct Look {
  std::set<std::string, std::less<>> kinds;
  /// It reruns the federates to compare them, and lists only the decisions that differ. Shards may then be
  /// listed side by side.
  bool compares = false;
  /// The shard is `none` for a mark.
  std::function<void(ShardId, WallTime, const audit::Listing::Json&)> list;
};

/// Throws Error or Unavailable.
replay::Outcome look_back(const PastOptions& options, const Look& look);

}  // namespace tw::cli
