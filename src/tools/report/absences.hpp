#pragma once

// A shard that has lost most of its copies records nothing, so this comes from outside its history.

#include <filesystem>
#include <map>
#include <span>
#include <vector>

#include "model/plan.hpp"
#include "report/spans.hpp"

namespace tw::report {

/// The nodes that have gone and not come back. Each went at some moment in its span.
using Absences = std::map<NodeId, Span>;

/// When the last entry of one copy was written.
struct LogEnd {
  ShardId shard = 0;
  NodeId node = 0;
  Time sealed{};
};

/// A node has gone if all its logs end, while some shard of its goes on. It has also gone if it alone could
/// have carried on a shard that has lost another copy, and has stood still since.
Absences find_absences(const Plan& plan, std::span<const LogEnd> ends);
/// The same for nodes' folders. The nodes may be running.
Absences read_absences(const Plan& plan, const std::vector<std::filesystem::path>& folders);

}  // namespace tw::report
