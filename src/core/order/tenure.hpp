#pragma once

// What a sign-on or a sign-off does to one member. Live work and replay share it.
//
// A vacant federate has no events, and its inputs count as known for ever, so no frontier wakes it. It keeps
// the messages that may fall in its next tenure.

#include "order/state.hpp"

namespace tw::order {

/// Every seat starts vacant.
void set_up_seats(State& state);

/// A federate that signs on starts afresh. It then has no instance.
/// In an epilogue it goes on as it was.
/// Returns the answers that would have been due in its tenure, and may be an earlier holder's.
std::vector<history::Dropped> begin_or_end(State& state, const history::Tenure& tenure, Time now);

/// For a member that has been given the rest of its snapshot, but not yet its inputs.
void restore_tenure(State& state, const history::Snapshot& snapshot);

/// After a federate's last step: drops what is due later and cannot be the next holder's, and returns the
/// part that was its own holder's. Tardy messages stay until they are recorded.
std::vector<history::Dropped> vacate(State& state, std::uint32_t federate);

/// Whether the message is no holder's. If this is false, the caller must queue the message or find it tardy.
bool passes_by(State& state, const Reader& reader, Tag sent);

/// For one that passes by: whether it may have been meant for an earlier holder, and so needs a record.
bool is_earlier_holders(const State& state, std::uint32_t federate, const Input& input, Tag sent, Tag due);

/// No tenure begins before it, so vacant federates let go of what is due by then.
void set_ceiling(State& state, Time ceiling);

/// For a vacant federate whose queues have been filled: drops what no holder can read, and keeps track of the
/// rest.
void sift_kept(State& state, std::uint32_t federate);

/// For a snapshot that a replay comes to. Before format 5 a vacant federate kept and counted nothing, and
/// every copy must agree with one that starts from that snapshot.
void agree_with(State& state, const history::Snapshot& snapshot);

}  // namespace tw::order
