#include "audit/incident_history.hpp"

#include "audit/wiring.hpp"
#include "base/text.hpp"
#include "folder/incident_logs.hpp"
#include "folder/packed_file.hpp"

namespace tw::audit {
namespace {

void tell_of_evicted(const ShardSpec& shard, const history::Evicted& evicted,
                     std::vector<std::string>& lines) {
  if (evicted.counts.empty()) return;
  const Wiring wiring{shard};
  for (const history::InputCount& count : evicted.counts) {
    lines.push_back(
        fmt::format("{}.{} had {} timeouts and {} tardy messages from {} to {}, whose records went early for "
                    "lack of room",
                    wiring.federate(count.federate).name, wiring.input_name(count.federate, count.input),
                    count.timeouts, count.tardy, to_text(evicted.from), to_text(evicted.until)));
  }
}

}  // namespace

IncidentHistory::IncidentHistory(const Generation& generation, CarriedRecords* inherited) {
  const std::optional<CarriedGeneration>& carried = generation.carried;
  if (!generation.folders.empty()) {
    logs_.emplace(generation.folders, false);
  } else if (carried) {
    carried_plan_ = folder::unpack<Plan>(carried->plan, carried->plan_fingerprint,
                                         fmt::format("the plan of generation {}", generation.number));
  }
  kept_.resize(plan().shards.size());
  if (logs_) add_incident_logs(generation.folders, inherited);
  if (!carried) return;
  for (const auto& [shard, excerpts] : carried->shards) {
    for (const auto& [index, excerpt] : excerpts) kept_.at(shard).add(excerpt);
  }
}

void IncidentHistory::add_incident_logs(const std::vector<std::filesystem::path>& paths,
                                        CarriedRecords* inherited) {
  for (const folder::FolderView& folder : folder::find_folders(paths)) {
    for (const ShardId shard : folder.shard_ids()) {
      const std::filesystem::path path = folder::incident_log_path(folder, shard);
      if (!std::filesystem::exists(path)) continue;
      try {
        if (auto damage = kept_.at(shard).add(storage::LogReader{path}, inherited))
          problems_.push_back(std::move(*damage));
      } catch (const Error& error) {
        problems_.emplace_back(error.what());
      }
    }
  }
}

void IncidentHistory::pass_over(ShardId shard) {
  if (logs_) logs_->pass_over(shard);
  kept_[shard] = {};
}

std::vector<std::string> IncidentHistory::read(const StoredHistory::Consumer& consume) {
  const auto consumer_for = [&](ShardId shard) {
    return [&consume, shard](const storage::Entry& entry) { consume(shard, entry); };
  };
  kept_for_ = plan().shards.front().retention.incidents;
  const auto heed_settings = [this](const history::Checkpoint& checkpoint) {
    if (checkpoint.settings.shared) kept_for_ = checkpoint.settings.shared->incidents;
  };
  if (logs_) {
    const Violations damage = logs_->finish([&](ShardId shard, const storage::Entry& entry) {
      if (shard == 0) history::scan_batch(*entry.payload, heed_settings);  // Every shard has the same.
      kept_[shard].feed(entry, consumer_for(shard));
    });
    for (const Violation& violation : damage.first) problems_.push_back(violation.text);
    if (damage.count == 0) std::ranges::copy(logs_->damage(), std::back_inserter(problems_));
  }
  for (ShardId shard = 0; shard < kept_.size(); ++shard) {
    kept_[shard].finish(consumer_for(shard));
    const std::uint64_t quota = plan().shards[shard].retention.incident_quota_bytes;
    if (const std::optional<Time> oldest = kept_[shard].crowded_out_before(quota)) {
      problems_.push_back(
          fmt::format("the records of shard {} crowd retention.incident_quota, so those from before {} may "
                      "have gone early",
                      shard, to_text(*oldest)));
    }
    tell_of_evicted(plan().shards[shard], kept_[shard].evicted(), problems_);
    if (const auto begin = kept_[shard].never_kept_before(kept_for_)) {
      problems_.push_back(
          fmt::format("these folders never had some records of shard {} from before {}, which may not have "
                      "expired",
                      shard, to_text(*begin)));
    }
    for (const auto [from, until] : kept_[shard].holes()) {
      problems_.push_back(fmt::format("these folders lack some records of shard {} between {} and {}", shard,
                                      to_text(from), to_text(until)));
    }
  }
  return std::move(problems_);
}

bool IncidentHistory::lacks_its_beginning() const {
  return std::ranges::any_of(kept_, &KeptIncidents::lacks_its_beginning);
}

}  // namespace tw::audit
