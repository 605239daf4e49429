#pragma once

// A shard's overdue steps are tried only to see which of its federates crash. Each of these gives up after
// about half a second of work.

#include "shard/rebuilder.hpp"

namespace tw::shard {

/// Rebuilds the shard from all of `log`. Null if it cannot, or if a leader might run other code.
std::unique_ptr<Replayer> rebuild_for_look_ahead(Rebuilder& rebuilder, storage::Log& log, Clock& clock);

/// Runs it up to `now`, with nothing logged or sent. No input times out, so a leader would make the same
/// steps.
void look_ahead(order::State& state, Clock& clock, Time now);

}  // namespace tw::shard
