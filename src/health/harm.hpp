#pragma once

#include "health/verdict.hpp"
#include "operate/rollout.hpp"

namespace tw::health {

/// The troubles that a rolling restart has brought. It may be the cure for those that were there `before`.
operate::Objections harm_since(const Verdict& before, const Verdict& now);

}  // namespace tw::health
