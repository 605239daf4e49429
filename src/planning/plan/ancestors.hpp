#pragma once

#include <optional>

#include "plan/topology.hpp"

namespace tw::plan {

/// By FederateId: whether it is one of `federates`, or feeds one. Connections with a delay of `ends_at` or
/// more do not count.
std::vector<bool> with_ancestors(const Topology& topology, std::vector<FederateId> federates,
                                 std::optional<Duration> ends_at = std::nullopt);

}  // namespace tw::plan
