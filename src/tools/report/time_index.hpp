#pragma once

#include <map>
#include <optional>
#include <ranges>
#include <set>

#include "report/spans.hpp"

namespace tw::report {

/// Finds the numbered things that cover an instant. An interval map would copy its sets at every boundary,
/// which is quadratic when a thousand nodes have trouble at once.
class TimeIndex {
 public:
  void add(Span time, std::size_t place) {
    spans_[place] += Spans::interval_type{time.first.count(), time.last.count() + 1};
    if (time.length() > longest_by_second) {
      lasting_.insert(place);
      return;
    }
    for (auto second = second_of(time.first); second <= second_of(time.last); ++second)
      candidates_[second].insert(place);
  }

  [[nodiscard]] bool covers(std::size_t place, Time time) const {
    const auto found = spans_.find(place);
    return found != spans_.end() && boost::icl::contains(found->second, time.count());
  }

  /// The highest that covers the time and passes the test.
  template <class Test>
  [[nodiscard]] std::optional<std::size_t> last_at(Time time, const Test& test) const {
    const auto last_of = [&](const std::set<std::size_t>& places) -> std::optional<std::size_t> {
      for (const std::size_t place : places | std::views::reverse) {
        if (covers(place, time) && test(place)) return place;
      }
      return std::nullopt;
    };
    const auto found = candidates_.find(second_of(time));
    return std::max(last_of(lasting_), found == candidates_.end() ? std::nullopt : last_of(found->second));
  }

  [[nodiscard]] std::size_t count_at(Time time) const {
    return static_cast<std::size_t>(std::ranges::count_if(
        spans_, [&](const auto& entry) { return boost::icl::contains(entry.second, time.count()); }));
  }

 private:
  static constexpr std::chrono::minutes longest_by_second{1};

  static std::chrono::seconds second_of(Time time) { return std::chrono::floor<std::chrono::seconds>(time); }

  std::map<std::size_t, Spans> spans_;
  std::map<std::chrono::seconds, std::set<std::size_t>> candidates_;
  std::set<std::size_t> lasting_;  // Candidates at any time, since a stop may last for years.
};

}  // namespace tw::report
