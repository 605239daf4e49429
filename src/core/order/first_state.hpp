#pragma once

// The state with which a tenure begins is made once, and logged. Whoever reads the log later may have other
// code or params, and would make another.

#include "order/recorder.hpp"
#include "order/state.hpp"

namespace tw::order {

/// For a federate that has just signed on. A failure leaves it broken.
void make_first_state(State& state, Recorder& recorder, std::uint32_t federate);

}  // namespace tw::order
