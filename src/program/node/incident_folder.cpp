#include "node/incident_folder.hpp"

#include <spdlog/spdlog.h>

#include "folder/incident_logs.hpp"
#include "node/shortages.hpp"
#include "storage/followed_folders.hpp"
#include "storage/unopened_log.hpp"

namespace tw::node {

IncidentFolder::IncidentFolder(const folder::DataFolder& folder, const ShardSpec& spec,
                               std::function<void()> wake)
    : shard_(spec.id),
      path_(folder::incident_log_path(folder, spec.id)),
      options_(shard::incident_log_options(spec.retention, std::move(wake))) {
  options_.owner = ~folder.log_owner(spec.id);
  open();
}

void IncidentFolder::open() {
  try {
    log_ = storage::open_log(path_, options_);
  } catch (const storage::Damaged& damage) {
    spdlog::warn("shard {}: {}. That incident log is set aside, for other copies to refill", shard_,
                 damage.what());
    set_aside();
    log_ = storage::open_log(path_, options_);
  }
}

bool IncidentFolder::may_reopen() const { return tells_of_shortage(log_->failure().value_or("")); }

void IncidentFolder::reopen() {
  log_.reset();
  try {
    open();
  } catch (const std::exception& error) {
    log_ = storage::failed_log(error.what());
  }
}

void IncidentFolder::start_afresh() {
  log_.reset();
  try {
    set_aside();
    open();
  } catch (const std::exception& error) {
    log_ = storage::failed_log(error.what());
    throw;
  }
}

// Only the latest is left for inspection, so that they cannot fill the disk.
void IncidentFolder::set_aside() {
  const std::filesystem::path aside = std::filesystem::path{path_} += ".damaged";
  std::error_code ignored;  // The rename then fails, and says why.
  std::filesystem::remove_all(storage::present_path(aside), ignored);
  storage::open_disk(path_.parent_path())->rename(path_.filename(), aside.filename());
}

}  // namespace tw::node
