#include "node/crash_series.hpp"

#include "node/logging.hpp"
#include "shard/recover/look_ahead.hpp"

namespace tw::node {
namespace {

using containment::Offence;
using containment::Verdict;

const FederateSpec* find_in(const ShardSpec& shard, FederateId id) {
  const auto found = std::ranges::find(shard.federates, id, &FederateSpec::id);
  return found == shard.federates.end() ? nullptr : &*found;
}

}  // namespace

void CrashSeries::note(const ShardSpec& shard, const FederateSpec& federate, const Verdict& verdict) {
  // Each hang takes its whole time limit, wherever it is found.
  if (verdict.offence == Offence::spun || verdict.offence == Offence::blocked) return;
  if (verdict.offence == Offence::hoarded) return;  // No memory is left for a trial.
  if (shard.types[federate.type].kind != abi::Kind::federate || series_.contains(shard.id)) return;
  const auto is_alike = [&](const Verdict& earlier) {
    const FederateSpec* other = find_in(shard, earlier.federate);
    return other != nullptr && other != &federate && other->type == federate.type &&
           earlier.offence == verdict.offence;
  };
  if (std::ranges::any_of(inherited_, is_alike)) series_[shard.id] = {federate.type, verdict};
}

void CrashSeries::find_the_rest(const StoredCopies& copies, Shelf& shelf, Clock& clock,
                                shard::Observer& observer) const {
  for (const auto& [id, series] : series_) {
    const ShardSpec& spec = *copies.all().at(id).spec;
    storage::Log& log = *copies.all().at(id).opened.log;
    const auto sift = [&] { sift_verdicts(spec); };
    containment::Containment::Guard::take_verdicts();  // Those of the worker's end stand as they are.
    shard::Rebuilder rebuilder{spec, around_.catalog, &around_.codes, shelf, log, clock, observer};
    for (const Verdict& verdict : around_.containment.legacy().verdicts()) {
      if (const FederateSpec* federate = find_in(spec, verdict.federate))
        rebuilder.bar(static_cast<std::uint32_t>(federate - spec.federates.data()), {});
    }
    shard::look_ahead(rebuilder, log, clock, clock.local() + around_.clock.correction(), sift);
    rebuilder.abandon();
    sift();
  }
}

// Any other crash may come from damaged memory. If not, the next process meets it again.
void CrashSeries::sift_verdicts(const ShardSpec& shard) const {
  const auto& [type, latest] = series_.at(shard.id);
  for (const Verdict& verdict : containment::Containment::Guard::take_verdicts()) {
    const FederateSpec& federate = *find_in(shard, verdict.federate);
    if (federate.type == type && verdict.offence == latest.offence && verdict.place == latest.place) {
      spdlog::error("{} was stopped at {}, in a trial of its overdue steps: {}", federate.name,
                    containment::locate(verdict.place), verdict.reason);
    } else {
      around_.containment.legacy().pardon(verdict.federate);
    }
  }
}

}  // namespace tw::node
