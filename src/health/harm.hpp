#pragma once

#include "health/verdict.hpp"
#include "operate/rollout.hpp"

namespace tw::health {

/// The troubles that a rolling restart has brought. It may be the cure for those that were there `before`.
/// `shards` say where those can spread.
operate::Objections harm_since(const Verdict& before, const Verdict& now,
                               const std::vector<client::ShardState>& shards = {});

}  // namespace tw::health
