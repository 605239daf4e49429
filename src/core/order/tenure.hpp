#pragma once

// What a sign-on or a sign-off does to one member. Live work and replay share it.
//
// A vacant federate has no events, and its inputs count as known for ever, so nothing wakes it.

#include "order/state.hpp"

namespace tw::order {

/// Every seat starts vacant.
void set_up_seats(State& state);

/// A federate that signs on starts afresh. It then has an instance only if a replay would give it one.
void begin_or_end(State& state, const history::Tenure& tenure, Time now);

/// For a member that has been given the rest of its snapshot, but not yet its inputs.
void restore_tenure(State& state, const history::Snapshot& snapshot);

/// After a federate's last step: drops what is due later, and returns the part that was its holder's.
/// Tardy messages stay until they are recorded.
std::vector<history::Dropped> vacate(State& state, std::uint32_t federate);

}  // namespace tw::order
