#pragma once

// A seat's federates from the sign-off to their last steps.
//
// The last tag is fixed at once, though some of the holder's messages may have yet to turn out tardy. So the
// last step waits for what the seat can still do, and tardy handlers' actions get tags just before it.
//
// That wait ends at the maxwait. What the seat's other federates send later is held until all have made their
// last steps. The seat then has an epilogue, in which handlers get those messages and corrections are made.

#include "order/state.hpp"

namespace tw::order {

/// The earliest last tag that leaves the federate room for such actions.
Tag earliest_last_tag(const Member& member);

/// It has signed off, and can take tardy messages whose actions would still come before its last step.
bool owes_corrections(const State& state, const Member& member);

/// What a tardy handler's actions get in place of `stamp`, so that the last step does not drop them.
Tag before_last_step(const State& state, std::uint32_t federate, Tag stamp);

/// Its tardy handler must wait for an epilogue, since the last step would drop its actions or has been made.
bool needs_epilogue(const State& state, std::uint32_t federate, const Input& input);
/// It holds such a message, and so takes no tardy ones for now.
bool awaits_epilogue(const State& state, std::uint32_t federate);

/// Whether a handler may see that tardy message. Otherwise it was for a holder whose state is gone.
bool has_reader(const State& state, std::uint32_t federate, const Input& input, Tag due);

}  // namespace tw::order
