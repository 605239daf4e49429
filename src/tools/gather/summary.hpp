#pragma once

// One node's history and measurements in a few kilobytes: all that a run's report needs from its host.

#include "folder/data_folder.hpp"
#include "gather/digests.hpp"
#include "gather/release_columns.hpp"
#include "gather/usage.hpp"
#include "report/tally.hpp"

namespace tw::gather {

/// One copy of a shard, checked by itself.
struct CopySummary {
  ShardId shard = 0;
  Term last_term = 0;
  Index last = 0;
  report::Tally tally;
  audit::Coverage coverage;
  audit::Violations violations;
  std::uint64_t pending = 0;
  Digests digests;
  bool lacks_log = false;
};

struct Summary {
  folder::Identity identity;
  NodeId node = 0;
  std::vector<CopySummary> copies;
  audit::Violations damage;
  ReleaseColumns releases;
  std::vector<Reading> readings;
  NodeList nodes{};
};

// Each throws Error.

/// Reads one node's folder, once the node has exited.
Summary sum_up(const std::filesystem::path& node_folder);

void save(const Summary& summary, const std::filesystem::path& file);
Summary load_summary(const std::filesystem::path& file);

}  // namespace tw::gather
