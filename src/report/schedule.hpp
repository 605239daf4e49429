#pragma once

#include <map>
#include <set>
#include <vector>

#include "audit/graph.hpp"
#include "report/spans.hpp"

namespace tw::report {

/// A timer's ticks as they reach some federate downstream.
struct Beat {
  Time first{};
  Duration period{};    // Zero: it ticks once.
  Time last = forever;  // Set if the timer's federate ended its stream.
  friend auto operator<=>(const Beat&, const Beat&) = default;
};

using Schedule = std::set<Beat>;

/// When the federate owes work: at its own timers' ticks or, if it has none, at those of the nearest timers
/// that trigger its inputs. Empty if no timer drives it. `ended` has the last tag of each ended stream.
Schedule schedule_of(const audit::Graph& graph, FederateId federate, const std::map<FederateId, Time>& ended);

/// In ascending order.
std::vector<Time> ticks_within(const Schedule& schedule, Span span);

}  // namespace tw::report
