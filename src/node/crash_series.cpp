#include "node/crash_series.hpp"

#include "containment/forked_trial.hpp"
#include "node/logging.hpp"
#include "shard/look_ahead.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;
using containment::Offence;
using containment::Verdict;

constexpr Duration longest_search = 3s;
constexpr Duration longest_look = 1s;

/// The worker's own has a thread and a file, and a fork would lack the one and share the other.
class MemoryShelf final : public Shelf {
 public:
  [[nodiscard]] std::size_t portion_bytes() const override { return 32 * std::size_t{1024}; }
  Ticket put(Bytes bytes) override {
    portions_[++last_] = std::move(bytes);
    return last_;
  }
  void prefetch(Ticket /*ticket*/) override {}
  Bytes read(Ticket ticket) override { return portions_.at(ticket); }
  std::size_t drop(Ticket ticket) override { return portions_.extract(ticket).mapped().size(); }

 private:
  std::map<Ticket, Bytes> portions_;
  Ticket last_ = 0;
};

std::uint32_t position_in(const ShardSpec& shard, FederateId id) {
  const auto found = std::ranges::find(shard.federates, id, &FederateSpec::id);
  return found == shard.federates.end() ? none : static_cast<std::uint32_t>(found - shard.federates.begin());
}

/// A type of the shard, and how its federates fail.
using Manner = std::pair<std::uint32_t, Offence>;

std::set<Manner> series_in(const ShardSpec& shard, const std::vector<Verdict>& verdicts) {
  std::set<Manner> seen;
  std::set<Manner> series;
  for (const Verdict& verdict : verdicts) {
    const std::uint32_t federate = position_in(shard, verdict.federate);
    // Each hang takes its whole time limit, wherever it is found.
    if (federate == none || verdict.occasion != order::Occasion::other || verdict.offence == Offence::spun ||
        verdict.offence == Offence::blocked)
      continue;
    const Manner manner{shard.federates[federate].type, verdict.offence};
    if (shard.types[manner.first].kind == abi::Kind::federate && !seen.insert(manner).second)
      series.insert(manner);
  }
  return series;
}

}  // namespace

std::vector<Verdict> find_rest_of_series(const StoredCopy& copy, const Surroundings& around, Clock& clock,
                                         shard::Observer& observer) {
  const containment::Legacy& legacy = around.containment.legacy();
  if (legacy.last_start().empty()) return {};  // An operator began this process, and not a crash.
  const ShardSpec& spec = *copy.spec;
  const std::vector<Verdict> inherited = legacy.verdicts();
  const std::set<Manner> series = series_in(spec, inherited);
  if (series.empty()) return {};

  const Duration end = clock.monotonic() + longest_search;
  MemoryShelf shelf;
  shard::Rebuilder rebuilder{spec, around.catalog, &around.codes, shelf, *copy.opened.log, clock, observer};
  for (const Verdict& verdict : inherited) {
    if (const std::uint32_t federate = position_in(spec, verdict.federate); federate != none)
      rebuilder.bar(federate, {});
  }
  const std::unique_ptr<shard::Replayer> rebuilt =
      shard::rebuild_for_look_ahead(rebuilder, *copy.opened.log, clock);
  std::vector<Verdict> found;
  while (rebuilt && clock.monotonic() < end) {
    const Time now = clock.local() + around.clock.correction();
    const std::optional<Verdict> verdict = containment::first_crash_in_fork(
        [&] {
          // Another thread may have crashed meanwhile.
          if (!order::memory_suspect) shard::look_ahead(rebuilt->state(), clock, now);
        },
        longest_look);
    const std::uint32_t federate = verdict ? position_in(spec, verdict->federate) : none;
    if (!verdict || federate == none || !series.contains({spec.federates[federate].type, verdict->offence}))
      break;
    spdlog::error("{} was stopped in a trial of its overdue steps: {}", spec.federates[federate].name,
                  verdict->reason);
    rebuilt->state().mark_broken(federate, {}, verdict->reason);
    found.push_back(*verdict);
  }
  return found;
}

}  // namespace tw::node
