#pragma once

#include "health/verdict.hpp"
#include "operate/rollout.hpp"

namespace tw::health {

/// The troubles that a rolling restart has brought. It may be the cure for those that were there `before`.
/// `shards` say where those can spread.
operate::Objections harm_since(const Verdict& before, const Verdict& now,
                               const std::vector<client::ShardState>& shards = {});

/// Adds the sinks that fail now and were well `before`. Such a sink is no trouble until it is overdue, and a
/// whole restart may take less.
void add_failing_sinks(const client::Survey& before, const Verdict& verdict_before, const client::Survey& now,
                       const FederateName& federate_name, operate::Objections& harm);

}  // namespace tw::health
