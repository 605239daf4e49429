#pragma once

#include <vector>

#include "change/lineage.hpp"

namespace tw::change {

/// For each federate after the change, how often one of its slots changes hands, so that what it holds for
/// one connection could pass to another. A slot that goes away counts, since a later change would give it
/// again. One that stays vacant does not.
std::vector<std::uint32_t> count_shifted_slots(const Lineage& lineage);

}  // namespace tw::change
