#pragma once

#include <memory>
#include <vector>

#include "audit/graph.hpp"
#include "report/tally.hpp"

namespace tw::report {

/// Federates that are blind at the same tags share one set, as hundreds behind one slow sender are.
using SharedSpans = std::shared_ptr<Spans>;

/// Given the tags at which each federate timed an input out, returns those at which it or any federate on a
/// path to it did, shifted by the path's delays.
///
/// A path goes round a loop once at most. Otherwise one timeout would spoil every later tag for good.
/// It takes no connection whose delay is over `reach`.
std::vector<SharedSpans> spread_timeouts(const audit::Graph& graph, std::vector<Spans> timed_out,
                                         Duration reach = forever);

/// A message that is missed, or that comes of a blind step, blinds its receiver for no longer than this.
inline constexpr Duration longest_hold = std::chrono::seconds{1};
/// How long before a tag, besides the delays of connections, the history is kept to tell if it was blind.
inline constexpr Duration blind_memory = 5 * longest_hold;

/// The tags at which each federate's work was not informed. They are those of `spread_timeouts`, and those at
/// which the newest message on one of its inputs was tardy, or came of a step that was not informed. A
/// message that falls on a tick of its receiver counts for that tick alone.
std::vector<SharedSpans> find_blindness(const audit::Graph& graph, const std::vector<Tally>& tallies,
                                        Duration reach = forever);

/// Drops the tags of steps and messages that can change no figure, whatever happened in other shards. Each
/// tally is either of a shard's whole history, or empty.
void forget_needless_tags(const Plan& plan, const audit::Graph& graph, const Paths& paths,
                          std::vector<Tally>& tallies);

}  // namespace tw::report
