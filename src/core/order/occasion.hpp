#pragma once

#include <string>

#include "history/notes.hpp"

namespace tw::order {

using history::Occasion;

/// The failure, with words for its occasion in front.
std::string reason_for(Occasion occasion, std::string_view failure);

Occasion occasion_of(const history::Quarantine& quarantine);
/// It ran out of time or memory, so the same code may well succeed at the next try.
bool may_come_from_host(const history::Quarantine& quarantine);
/// A step threw, or broke a rule. Another try at it does the node no harm.
bool was_thrown_in_step(const history::Quarantine& quarantine);

}  // namespace tw::order
