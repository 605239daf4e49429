#include "change/coverage.hpp"

#include "change/agreement.hpp"

namespace tw::change {
namespace {

struct ExportedCopy {
  const SavedShard* saved = nullptr;
  bool is_current = false;
};

/// The absent copies could go on without one that has lost its place, beside a backup of another. One that
/// has the stop took part to the end. So did one that only lags, if its writer is the last that held its
/// place.
bool make_a_quorum(std::span<const ExportedCopy> copies, std::size_t all) {
  const auto end = [](const ExportedCopy& each) { return std::pair{each.saved->term, each.saved->last}; };
  const std::optional<Tag> stop = std::ranges::max(copies, {}, end).saved->tables.stop;
  Places places{};
  for (const ExportedCopy& each : copies) places = later_of(places, each.saved->places);
  std::size_t counted = 0;
  std::size_t current = 0;
  for (const auto& [saved, is_current] : copies) {
    const bool holds_its_place = saved->copy != none && places.at(saved->copy).stage == Place::Stage::open &&
                                 places.at(saved->copy).start == saved->wrote_as;
    if (saved->tables.stop != stop && !holds_its_place) continue;
    ++counted;
    current += is_current ? 1 : 0;
  }
  return is_quorum(counted, current, all);
}

}  // namespace

Coverage coverage_of(const Plan& before, std::span<const Export> exports) {
  std::vector<std::vector<ExportedCopy>> copies(before.shards.size());
  for (const Export& each : exports) {
    for (const SavedShard& copy : each.shards) {
      if (copy.last > 0) copies.at(copy.id).push_back({&copy, each.is_current});
    }
  }
  Coverage coverage = Coverage::enough;
  for (const ShardSpec& shard : before.shards) {
    if (copies[shard.id].size() <= shard.copies.size() / 2) return Coverage::too_few;
    if (!make_a_quorum(copies[shard.id], shard.copies.size())) coverage = Coverage::doubtful;
  }
  return coverage;
}

}  // namespace tw::change
