#pragma once

#include "change/crossing.hpp"

namespace tw::change {

/// Gives each type's ports all the names that they have had, and its State the facts of the code that ran
/// last.
Plan with_all_facts(Plan plan, const std::vector<SavedShard>& copies);

/// Messages may hold a value that the new code has no name for, so the new table starts with such names.
/// It is an obstacle if two fields would then share a place.
void carry_names(const Crossing& crossing);

}  // namespace tw::change
