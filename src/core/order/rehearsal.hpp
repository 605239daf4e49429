#pragma once

// Code that came alone before a quarantine may be a fix, or just a later release. And what has thrown once
// may not throw again. So a released federate first rehearses the failed step, on a copy of its state.

#include "order/state.hpp"

namespace tw::order {

struct Rehearsal {
  std::optional<history::CodeSpans> fix;  // The tag's own code fails again, and this code does not.
  std::optional<Failure> harm;            // A call has crashed, or has run out of time.
};

/// Whether the federate has been released, and has yet to get past where it failed.
bool is_retrying(const State& state, std::uint32_t federate);

/// Tries the federate's next step, which is at `tag`, with no effect. A state that it logs must be up to
/// date. Throws SaveFailed.
Rehearsal rehearse(State& state, std::uint32_t federate, Tag tag);

}  // namespace tw::order
