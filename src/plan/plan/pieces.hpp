#pragma once

#include "plan/units.hpp"

namespace tw::plan {

/// Joins units that plainly belong together, such as a hub and all that it serves, and cuts each such group
/// into as few pieces as keep to `most_load`. An even cut of the whole graph would fill its parts with scraps
/// of groups, and each scrap costs links. The result's `of` is by UnitId, and it has no `apart` groups.
Units form_pieces(const Units& units, double most_load);

}  // namespace tw::plan
