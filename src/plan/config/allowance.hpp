#pragma once

#include "config/section.hpp"

namespace tw::config {

/// Reads a reader's `when_full` and `allowance`.
Allowance read_allowance(const Section& reader, const Retention& retention);

}  // namespace tw::config
