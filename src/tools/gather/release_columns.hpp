#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "history/releases.hpp"

namespace tw::gather {

/// One node's release samples, laid out to compress well. A moment is the samples that share a shard, a tag
/// and a time.
struct ReleaseColumns {
  std::vector<ShardId> shards;  // These four have an item for each moment.
  std::vector<Duration> tag_steps;
  std::vector<Duration> release_steps;  // Those are whole grains, which a lag is not.
  std::vector<std::uint32_t> counts;
  std::vector<std::uint32_t> federates;

  static ReleaseColumns read(const std::filesystem::path& folder);
  /// Throws DecodeError if the columns do not fit each other.
  void visit(const std::function<void(const history::ReleaseSample&)>& visit) const;
};

}  // namespace tw::gather
