#pragma once

#include "health/verdict.hpp"
#include "operate/rollout.hpp"

namespace tw::health {

/// What a restart starts from. A sink that fails counts as a faulty device, as it will once its `open` fails.
/// One whose commands have ended counts as overdue.
Verdict judge_before_restart(client::Survey survey, const FederateName& federate_name);

/// Adds the waits that are overdue only `now`, but had begun `before`, or are for a client that was silent.
Verdict with_earlier_waits(Verdict verdict, const client::Survey& before, const client::Survey& now);

/// The troubles that a rolling restart has brought. It may be the cure for those that were there `before`.
/// `shards` say where those can spread.
operate::Objections harm_since(const Verdict& before, const Verdict& now,
                               const std::vector<client::ShardState>& shards = {});

/// Adds the sinks that fail now and were well `before`. Such a sink is no trouble until it is overdue, and a
/// whole restart may take less. Likewise a fail-safe that has failed, though fresh commands have followed.
void add_failing_sinks(const client::Survey& before, const Verdict& verdict_before, const client::Survey& now,
                       const FederateName& federate_name, operate::Objections& harm);

}  // namespace tw::health
