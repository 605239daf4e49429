#pragma once

#include <set>

#include "model/arithmetic.hpp"

namespace tw::node {

/// That of this thread, for those of the symbols that are functions of the math library. It takes a few
/// milliseconds.
Arithmetic measure_arithmetic(const std::set<std::string>& imported);

}  // namespace tw::node
