#pragma once

#include "model/arithmetic.hpp"

namespace tw::node {

/// That of this thread, for the modules that have been loaded. It takes a few milliseconds.
Arithmetic measure_arithmetic();

}  // namespace tw::node
