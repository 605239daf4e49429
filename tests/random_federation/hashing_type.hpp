#pragma once

#include <memory>

#include "model/timing.hpp"
#include "tagwarden/abi.hpp"

namespace tw::random_federation {

/// What a hashing federate may do besides writing its outputs and actions.
struct Habits {
  Maxwait maxwait;  // It moves between the ends of this range.
  bool ends_stream = false;
};

/// A type with any ports and reactions, whose state is a hash of every turn that it has had: the tags, what
/// was present or timed out, the payloads and their order. The hash decides what it writes, within what its
/// reactions declare, and is the payload (8 bytes). So any difference in what it is given shows in all its
/// later outputs.
///
/// It is silent past a few microsteps, so every instant ends. As a sink it does nothing.
std::shared_ptr<const abi::Type> hashing_type(abi::TypeInfo info, Habits habits = {});

/// The schema of every payload.
Schema hash_schema();

}  // namespace tw::random_federation
