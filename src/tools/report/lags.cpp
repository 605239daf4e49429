#include "report/lags.hpp"

#include <algorithm>
#include <cmath>

#include "base/units.hpp"
#include "history/releases.hpp"
#include "report/owed.hpp"

namespace tw::report {
namespace {

using history::release_grain;
using history::ReleaseSample;

constexpr Duration fine_limit = std::chrono::seconds{2};
constexpr Duration coarse_grain = std::chrono::milliseconds{100};
constexpr std::int64_t fine_codes = fine_limit / release_grain;

std::int64_t grains(Duration duration, Duration grain) { return (duration + grain - Duration{1}) / grain; }

}  // namespace

LagCode to_code(Duration lag) {
  const std::int64_t code =
      lag <= fine_limit ? grains(lag, release_grain) : fine_codes + grains(lag - fine_limit, coarse_grain);
  return static_cast<LagCode>(std::clamp<std::int64_t>(code, 0, never_released - 1));
}

Duration to_lag(LagCode code) {
  return code <= fine_codes ? code * release_grain : fine_limit + (code - fine_codes) * coarse_grain;
}

nlohmann::ordered_json quantiles(const LagCounts& counts) {
  std::vector<std::pair<LagCode, std::uint64_t>> through(counts.begin(), counts.end());
  std::ranges::sort(through);
  std::uint64_t total = 0;
  for (auto& [code, count] : through) count = total += count;
  const auto quantile = [&](double share) -> nlohmann::ordered_json {
    if (total == 0) return nullptr;
    const auto rank = static_cast<std::uint64_t>(std::ceil(share * static_cast<double>(total)));
    return in_ms(
        to_lag(std::ranges::partition_point(through, [&](auto row) { return row.second < rank; })->first));
  };
  return {{"p50_ms", quantile(0.5)},
          {"p99_ms", quantile(0.99)},
          {"p999_ms", quantile(0.999)},
          {"max_ms", quantile(1)}};
}

Lags::Lags(const Plan& plan, Owed& owed, const std::filesystem::path& releases, Span measured)
    : work_(plan.placements.size()) {
  for (const Budget& budget : plan.budgets) {
    for (const FederateId id : budget.federates) {
      work_[id].ticks = &*ticks_.insert(owed.by(id)).first;
      work_[id].lags.assign(work_[id].ticks->size(), never_released);
    }
  }

  std::map<FederateId, Releases> unlogged;
  std::vector<std::size_t> next_tick(work_.size());
  const auto count = [&](bool by_client, const ReleaseSample& release) {
    const FederateId id = plan.shards.at(release.shard).federates.at(release.federate).id;
    OwedWork& work = work_[id];
    if (work.timed_by_client && !by_client) return;
    work.timed_by_client = by_client;
    if (work.ticks == nullptr || !measured.contains(release.tag)) return;
    const LagCode code = to_code(release.released - release.tag);
    const std::vector<Time>& ticks = *work.ticks;
    std::size_t tick = next_tick[id];
    if (tick >= ticks.size() || ticks[tick] != release.tag)
      tick = static_cast<std::size_t>(std::ranges::lower_bound(ticks, release.tag) - ticks.begin());
    if (tick == ticks.size() || ticks[tick] != release.tag)
      return unlogged[id].push_back({release.tag, code});
    work.lags[tick] = std::min(work.lags[tick], code);
    next_tick[id] = tick + 1;
  };
  history::read_releases(releases / "clients", [&](const ReleaseSample& release) { count(true, release); });
  history::read_releases(releases, [&](const ReleaseSample& release) { count(false, release); });
  for (auto& [id, more] : unlogged) add_unlogged(work_[id], std::move(more));
  for (FederateId id = 0; id < work_.size(); ++id) {
    // A client sees only messages.
    if (work_[id].timed_by_client && work_[id].ticks != nullptr) leave_out(work_[id], owed.silent_steps(id));
  }
}

void Lags::leave_out(OwedWork& work, const std::vector<Time>& silent) {
  std::vector<Time> ticks;
  std::vector<LagCode> lags;
  for (std::size_t place = 0; place < work.lags.size(); ++place) {
    const Time tick = (*work.ticks)[place];
    if (work.lags[place] == never_released && std::ranges::binary_search(silent, tick)) continue;
    ticks.push_back(tick);
    lags.push_back(work.lags[place]);
  }
  work.ticks = &*ticks_.insert(std::move(ticks)).first;
  work.lags = std::move(lags);
}

void Lags::add_unlogged(OwedWork& work, Releases releases) {
  for (std::size_t place = 0; place < work.lags.size(); ++place)
    releases.emplace_back((*work.ticks)[place], work.lags[place]);
  std::ranges::sort(releases);
  std::vector<Time> ticks;
  work.lags.clear();
  for (const auto& [tag, lag] : releases) {
    if (!ticks.empty() && ticks.back() == tag) continue;
    ticks.push_back(tag);
    work.lags.push_back(lag);
  }
  work.ticks = &*ticks_.insert(std::move(ticks)).first;
}

}  // namespace tw::report
