#pragma once

#include <span>

#include "tagwarden/abi.hpp"

namespace tw::change {

/// Types that only hold a state's bytes, so that a log can be read without the code that wrote it. A
/// federate of theirs fails at its first step.
abi::Catalog stand_ins(std::span<const abi::TypeInfo> types);

/// Whether an instance of such a type was given a state. It cannot make an initial one.
bool holds_a_state(const abi::Instance& stand_in);

}  // namespace tw::change
