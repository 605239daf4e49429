#pragma once

#include "audit/kept_incidents.hpp"
#include "audit/stored_history.hpp"

namespace tw::audit {

/// Where one generation's records are. It has folders, carried records, or both.
struct Generation {
  std::uint32_t number = 0;
  std::vector<std::filesystem::path> folders;
  std::optional<CarriedGeneration> carried;
};

/// Every timeout and tardy record of a generation, with its evidence: from the incident logs, and then from
/// the logs. It is read once.
class IncidentHistory {
 public:
  /// Gives any carried pieces in its folders to `inherited`. Throws Error.
  explicit IncidentHistory(const Generation& generation, CarriedRecords* inherited = nullptr);

  [[nodiscard]] const Plan& plan() const { return logs_ ? logs_->plan() : carried_plan_; }
  void pass_over(ShardId shard);

  /// Reads several shards at a time. Returns what is damaged or missing, for a person to read.
  std::vector<std::string> read(const StoredHistory::Consumer& consume);
  /// After `read`: some shard's first records have expired, or a change carried records into it.
  [[nodiscard]] bool lacks_its_beginning() const;
  /// After `read`: `retention.incidents`, as the last `apply` has left it.
  [[nodiscard]] Duration kept_for() const { return kept_for_; }

 private:
  void add_incident_logs(const std::vector<std::filesystem::path>& paths, CarriedRecords* inherited);

  std::optional<StoredHistory> logs_;
  Plan carried_plan_;
  std::vector<KeptIncidents> kept_;
  Duration kept_for_{};
  std::vector<std::string> problems_;
};

}  // namespace tw::audit
