#pragma once

#include <string>
#include <vector>

#include "change/lineage.hpp"

namespace tw::change {

/// A member without a key is known by the place of its row alone. This gives a sentence for each bank in
/// which one would or might now get what another has saved.
std::vector<std::string> find_moved_rows(const Lineage& lineage);

}  // namespace tw::change
