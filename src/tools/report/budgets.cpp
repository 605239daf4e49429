#include "report/budgets.hpp"

#include "base/units.hpp"
#include "report/blindness.hpp"
#include "report/bystanders.hpp"
#include "report/lags.hpp"
#include "report/owed.hpp"

namespace tw::report {
namespace {

/// Answers `contains` for ascending times in constant time each.
class SpanWalker {
 public:
  explicit SpanWalker(const Spans& spans) : at_(spans.begin()), end_(spans.end()) {}

  bool contains(Time time) {
    while (at_ != end_ && at_->upper() <= time.count()) ++at_;
    return at_ != end_ && at_->lower() <= time.count();
  }

 private:
  Spans::const_iterator at_;
  Spans::const_iterator end_;
};

/// When all should be well again; `forever` if no node failed and no federate was late for a while.
Time recovery_due(const RunRecord& run) {
  std::vector<Time> ends;
  ends.reserve(run.faults.size() + run.late.size());
  for (const NodeFault& fault : run.faults) ends.push_back(fault.until);
  for (const LateFederate& late : run.late) {
    if (late.until < run.stopped) ends.push_back(late.until);
  }
  return ends.empty() ? forever : later_by(std::ranges::max(ends), std::chrono::seconds{1});
}

/// Says when some federates were made late, and none of them was on the path to a given one.
class Unaffected {
 public:
  Unaffected(const audit::Graph& graph, const std::vector<LateFederate>& late) {
    if (late.empty()) return;
    std::vector<Spans> own(graph.size());
    for (const auto& [federate, from, until] : late) {
      own[federate].add({from.count(), until.count()});
      any_late_.add({from.count(), until.count()});
    }
    affected_ = spread_timeouts(graph, std::move(own));
  }

  [[nodiscard]] Spans spans(FederateId federate) const {
    return affected_.empty() ? Spans{} : any_late_ - *affected_[federate];
  }

 private:
  Spans any_late_;
  std::vector<SharedSpans> affected_;
};

/// When each federate was blind, if only connections with up to a given delay count.
class BlindnessByReach {
 public:
  /// Both outlive this.
  BlindnessByReach(const audit::Graph& graph, const std::vector<Tally>& tallies)
      : graph_(graph), tallies_(tallies) {
    for (FederateId id = 0; id < graph.size(); ++id) {
      for (const audit::Source& source : graph.sources(id)) by_delay_.try_emplace(source.delay.after);
    }
  }

  const std::vector<SharedSpans>& within(Duration reach) {
    auto& [delay, blind] = *std::prev(by_delay_.upper_bound(reach));
    if (blind.empty()) blind = find_blindness(graph_, tallies_, delay);
    return blind;
  }

 private:
  const audit::Graph& graph_;
  const std::vector<Tally>& tallies_;
  std::map<Duration, std::vector<SharedSpans>> by_delay_{{Duration{}, {}}};
};

}  // namespace

class BudgetFigures::Figures {
 public:
  explicit Figures(const Budget& budget)
      : within_(budget.within), missing_since_(budget.federates.size(), forever) {}

  void set_period(Time recovered, Time end) {
    recovered_ = recovered;
    end_ = end;
  }

  /// Only a seat's holder knows which seats made up a decision of its own, so it needs their tags.
  void list_uninformed(const std::string& seat, const OwedWork& work, const Spans& blind_spans) {
    SpanWalker blind{blind_spans};
    bool goes_on = false;
    for (const Time tick : *work.ticks) {
      const bool went_on = std::exchange(goes_on, blind.contains(tick));
      if (!goes_on) continue;
      auto& stretches = uninformed_seats_[seat];
      if (!went_on) stretches.emplace_back().first = tick.count();
      stretches.back().second = tick.count();
    }
  }

  void add(std::size_t member, const auto& within_at, const auto& end_of_tenure, const OwedWork& work,
           const Spans& blind_spans, const Spans& directly_blind_spans, const Spans& bystander_spans,
           const Spans& unaffected_spans) {
    SpanWalker blind{blind_spans};
    SpanWalker directly_blind{directly_blind_spans};
    SpanWalker bystander{bystander_spans};
    SpanWalker unaffected{unaffected_spans};
    Time& missing_since = missing_since_[member];
    const auto close_gap = [&](Time from, Time until) {
      if (from != forever) longest_gap_ = std::max(longest_gap_, std::min(until, end_of_tenure(from)) - from);
    };
    if (work.timed_by_client) timed_by_clients_ += work.lags.size();
    for (std::size_t position = 0; position < work.lags.size(); ++position) {
      const Time tick = (*work.ticks)[position];
      const LagCode lag = work.lags[position];
      const bool released = lag != never_released;
      within_ = within_at(tick);
      const bool on_time = released && to_lag(lag) <= within_;
      ++owed_;
      const bool informed = released && !blind.contains(tick);
      if (released) {
        ++released_;
        ++lags_[lag];
      }
      if (informed) ++informed_;
      if (released && !directly_blind.contains(tick)) ++directly_informed_;
      if (tick >= recovered_) {
        ++recovered_owed_;
        if (on_time) ++recovered_on_time_;
        if (informed) ++recovered_informed_;
      }
      if (bystander.contains(tick)) {
        ++bystander_owed_;
        if (on_time) ++bystander_on_time_;
      }
      if (unaffected.contains(tick)) {
        ++unaffected_owed_;
        if (informed) ++unaffected_informed_;
      }
      if (on_time) {
        ++on_time_;
        close_gap(std::exchange(missing_since, forever), tick);
      } else {
        missing_since = std::min(missing_since, tick);
      }
    }
    close_gap(missing_since, end_);
  }

  [[nodiscard]] nlohmann::ordered_json to_json() const {
    nlohmann::ordered_json json{{"within_ms", in_ms(within_)},  {"owed", owed_},
                                {"on_time", on_time_},          {"informed", informed_},
                                {"missing", owed_ - released_}, {"timed_by_clients", timed_by_clients_}};
    json.update(quantiles(lags_));
    json["longest_gap_ms"] = in_ms(longest_gap_);
    json["bystander_owed"] = bystander_owed_;
    json["bystander_on_time"] = bystander_on_time_;
    if (directly_informed_ != informed_) json["directly_informed"] = directly_informed_;
    if (unaffected_owed_ > 0) {
      json["unaffected_owed"] = unaffected_owed_;
      json["unaffected_informed"] = unaffected_informed_;
    }
    if (recovered_ != forever) {
      json["recovered_owed"] = recovered_owed_;
      json["recovered_on_time"] = recovered_on_time_;
      json["recovered_informed"] = recovered_informed_;
    }
    if (!uninformed_seats_.empty()) json["uninformed_seats"] = uninformed_seats_;
    return json;
  }

 private:
  Duration within_;  // For the last tag that was counted.
  Time recovered_ = forever;
  Time end_{};
  LagCounts lags_;
  std::vector<Time> missing_since_;  // For each member.
  std::map<std::string, std::vector<std::pair<Time::rep, Time::rep>>> uninformed_seats_;
  std::uint64_t owed_ = 0;
  std::uint64_t released_ = 0;
  std::uint64_t timed_by_clients_ = 0;
  std::uint64_t on_time_ = 0;
  std::uint64_t informed_ = 0;
  std::uint64_t directly_informed_ = 0;
  std::uint64_t bystander_owed_ = 0;
  std::uint64_t bystander_on_time_ = 0;
  std::uint64_t unaffected_owed_ = 0;
  std::uint64_t unaffected_informed_ = 0;
  std::uint64_t recovered_owed_ = 0;
  std::uint64_t recovered_on_time_ = 0;
  std::uint64_t recovered_informed_ = 0;
  Duration longest_gap_{};
};

BudgetFigures::BudgetFigures(const Plan& plan, const audit::Graph& graph)
    : plan_(plan), graph_(graph), figures_(plan.budgets.begin(), plan.budgets.end()) {}

BudgetFigures::~BudgetFigures() = default;

void BudgetFigures::count(const std::vector<Tally>& tallies, const RunRecord& run, Span tags) {
  const Span uncounted{std::max(tags.first, uncounted_from_), tags.last};
  Owed owed{graph_, tallies, uncounted};
  const Lags lags{plan_, owed, run.releases, uncounted};
  longest_delay_ = later_by(owed.longest_delay(), blind_memory);
  uncounted_from_ = tags.last + Duration{1};
  BlindnessByReach blindness{graph_, tallies};
  const std::vector<SharedSpans>& blind = blindness.within(forever);
  const Bystanders bystanders{graph_, tallies, run.faults};
  const Unaffected unaffected{graph_, run.late};

  for (std::size_t budget = 0; budget < figures_.size(); ++budget) {
    figures_[budget].set_period(recovery_due(run), tags.last);
    const std::vector<SharedSpans>& directly_blind = blindness.within(plan_.budgets[budget].within);
    std::size_t member = 0;
    for (const FederateId id : plan_.budgets[budget].federates) {
      const Tally& tally = tallies[plan_.placements[id].shard];
      const auto within_at = [&](Time tag) { return tally.within(plan_, budget, tag); };
      const auto end_of_tenure = [&](Time tag) { return tally.end_of_tenure(id, tag); };
      figures_[budget].add(member++, within_at, end_of_tenure, lags.of(id), *blind[id], *directly_blind[id],
                           bystanders.spans(id), unaffected.spans(id));
      const auto [shard, place] = plan_.placements[id];
      if (const FederateSpec& spec = plan_.shards[shard].federates[place]; spec.seat)
        figures_[budget].list_uninformed(spec.name, lags.of(id), *blind[id]);
    }
  }
}

nlohmann::ordered_json BudgetFigures::to_json() const {
  nlohmann::ordered_json::object_t json;
  // Names differ, and looking for each would go through all the others.
  for (std::size_t budget = 0; budget < figures_.size(); ++budget)
    json.emplace_back(plan_.budgets[budget].name, figures_[budget].to_json());
  return json;
}

}  // namespace tw::report
