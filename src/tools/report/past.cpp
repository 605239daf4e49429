#include "report/past.hpp"

#include "history/releases.hpp"
#include "report/blindness.hpp"
#include "report/outages.hpp"

namespace tw::report {
namespace {

constexpr std::size_t most_signs_of_trouble = 20'000;
constexpr std::size_t most_incidents = 1'000;

Time first_measured(const RunRecord& run) { return slice_of(run.started + warm_up); }

}  // namespace

Past::Past(const Plan& plan, const audit::Graph& graph) : budgets(plan, graph), plan_(plan) {
  longest_path_ = blind_memory;
  for (FederateId id = 0; id < graph.size(); ++id) {
    Duration longest{};
    for (const audit::Source& source : graph.sources(id)) longest = std::max(longest, source.delay.after);
    // A path passes a federate twice at most.
    longest_path_ = later_by(later_by(longest_path_, longest), longest);
  }
}

void Past::close_budgets(const std::vector<Tally>& tallies, const RunRecord& run, Time until) {
  budgets.count(tallies, run, {first_measured(run), until - Duration{1}});
  history::drop_releases(run.releases, until);
  history::drop_releases(run.releases / "clients", until);
}

void Past::condense(Tally& tally, const RunRecord& run, Time until) const {
  if (longest_path_ < until) {
    const Spans::interval_type used{Time::min().count(), (until - longest_path_).count()};
    for (auto& [federate, spans] : tally.timed_out) spans -= used;
    std::erase_if(tally.timed_out, [](const auto& entry) { return entry.second.empty(); });
  }
  tally.footprints.forget_before(budgets.done_with());
  // Only the sums of these are reported, so the first slice stands for all.
  const auto first = tally.slices.try_emplace(first_measured(run)).first;
  for (auto next = std::next(first); next != tally.slices.end() && next->first < until;) {
    Slice& slice = next->second;
    first->second.messages += std::exchange(slice.messages, 0);
    first->second.log_bytes += std::exchange(slice.log_bytes, 0);
    first->second.holds.add(std::exchange(slice.holds, {}));
    next = slice.late_feeds.empty() ? tally.slices.erase(next) : std::next(next);
  }
}

bool Past::has_too_much_trouble(const std::vector<Tally>& tallies) {
  std::size_t signs = 0;
  for (const Tally& tally : tallies) {
    signs += tally.stalls.size();
    for (const auto& [start, slice] : tally.slices) signs += slice.late_feeds.size();
  }
  return signs > most_signs_of_trouble;
}

Tally Past::take_trouble(Tally& tally, const RunRecord& run, Time until) {
  Tally taken{.takeovers = tally.takeovers, .stalls = tally.stalls};
  std::erase_if(tally.stalls, [until](const auto& stall) { return stall.second.last + calm < until; });
  for (auto& [start, slice] : tally.slices) {
    if (start >= first_measured(run) && start < until)
      taken.slices[start].late_feeds = std::exchange(slice.late_feeds, {});
  }
  return taken;
}

void Past::close_incidents(const std::vector<Tally>& trouble) {
  for (Incident& incident : find_incidents(plan_, trouble, Time::min())) {
    lateness.add(incident.lateness);
    incident.cells.clear();
    incidents.push_back(std::move(incident));
  }
  put_largest_first(incidents);
  if (incidents.size() > most_incidents) incidents.resize(most_incidents);
}

}  // namespace tw::report
