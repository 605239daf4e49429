#pragma once

#include "audit/kept_incidents.hpp"
#include "audit/stored_history.hpp"

namespace tw::audit {

/// Every timeout and tardy record in some nodes' folders, with its evidence: from the incident logs, and then
/// from the logs. It is read once.
class IncidentHistory {
 public:
  /// Throws Error.
  explicit IncidentHistory(const std::vector<std::filesystem::path>& paths);

  [[nodiscard]] const Plan& plan() const { return logs_.plan(); }
  /// Wall clock, since 1970.
  [[nodiscard]] Duration origin() const { return origin_; }
  void pass_over(ShardId shard);

  /// Reads several shards at a time. Returns what is damaged or missing, for a person to read.
  std::vector<std::string> read(const StoredHistory::Consumer& consume);

 private:
  StoredHistory logs_;
  Duration origin_{};
  std::vector<KeptIncidents> kept_;
  std::vector<std::string> problems_;
};

}  // namespace tw::audit
