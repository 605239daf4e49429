#pragma once

#include <memory>
#include <vector>

#include "audit/graph.hpp"
#include "report/spans.hpp"

namespace tw::report {

/// Federates that are blind at the same tags share one set, as hundreds behind one slow sender are.
using SharedSpans = std::shared_ptr<Spans>;

/// Given the tags at which each federate timed an input out, returns those at which it or any federate on a
/// path to it did, shifted by the path's delays.
///
/// A path goes round a loop once at most. Otherwise one timeout would spoil every later tag for good.
std::vector<SharedSpans> spread_timeouts(const audit::Graph& graph, std::vector<Spans> timed_out);

}  // namespace tw::report
