#pragma once

// Code takes a federate over before the tag at which its params begin, and need not know the params before.

#include "order/state.hpp"

namespace tw::order {

/// For a `type` that has failed to start with the federate's params. If it starts with some that are still to
/// come, this gives an instance that holds a state until then. A step with it fails for the `reason`.
std::unique_ptr<abi::Instance> start_caretaker(State& state, std::uint32_t federate, const abi::Type& type,
                                               const std::string& reason);

}  // namespace tw::order
