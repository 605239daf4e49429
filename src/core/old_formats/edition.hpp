#pragma once

#include "order/state.hpp"

namespace tw::old_formats {

/// For a shard that hears only now of a version that was decided before format 6. Such an edition gave each
/// federate params, and each type a module. This gives `settings` a Stretch for each federate that either
/// alters. It leaves those of a later edition alone. The shard has `had` so far.
void name_modules(std::vector<history::NewSettings>& settings, std::uint64_t version,
                  const history::SharedSettings& shared, const order::State& state,
                  const history::ShardSettings& had);

}  // namespace tw::old_formats
