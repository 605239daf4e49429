#pragma once

#include "folder/data_folder.hpp"
#include "shard/incidents/incident_store.hpp"

namespace tw::node {

/// One copy's incident log in the node's data folder.
class IncidentFolder final : public shard::IncidentStore {
 public:
  /// Makes the log if there is none, or only a damaged one. Throws Error.
  IncidentFolder(const folder::DataFolder& folder, const ShardSpec& spec, std::function<void()> wake);

  storage::Log& log() override { return *log_; }
  void start_afresh() override;
  [[nodiscard]] bool may_reopen() const override;
  void reopen() override;

 private:
  void open();
  void set_aside();

  ShardId shard_;
  std::filesystem::path path_;
  storage::LogOptions options_;
  std::unique_ptr<storage::Log> log_;
};

}  // namespace tw::node
