#pragma once

#include <span>

#include "tagwarden/abi.hpp"

namespace tw::change {

/// Types that only hold a state's bytes, so that a log can be read without the code that wrote it. A
/// federate of theirs fails at its first step.
abi::Catalog stand_ins(std::span<const abi::TypeInfo> types);

}  // namespace tw::change
