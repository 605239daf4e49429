#pragma once

#include "gather/summary.hpp"
#include "report/run_record.hpp"

namespace tw::gather {

struct MergeOptions {
  Time from{};
  std::optional<Time> until;  // By default the tag of the last stop, or else the last reading.
  std::vector<report::NodeFault> faults;
};

/// Of the copies that `merge` will only compare with another, it keeps no tags. Throws Error.
std::vector<Summary> load_summaries(const std::vector<std::filesystem::path>& files);

/// The run's report, as `up --verify` would write it, with `machines` added. Each shard is judged by the copy
/// that got furthest, so a node's summary may be missing. Throws Error.
nlohmann::ordered_json merge(const Plan& plan, std::vector<Summary> summaries, const MergeOptions& options);

/// The report's `machines`, in a few lines for a terminal.
std::string describe_machines(const nlohmann::ordered_json& report);

}  // namespace tw::gather
