#pragma once

#include <map>
#include <set>

#include "client/survey.hpp"

namespace tw::operate {

/// What a look at the federation has against going on with a rolling restart.
struct Objections {
  std::vector<std::string> lasting;
  std::vector<std::string> passing;  // Waiting may cure them.
};

/// How far a rolling restart has got, in names of nodes.
struct Turns {
  std::set<std::string> taken;
  std::set<std::string> to_come;
};

/// Adds the shards that have yet to move to the code that their copies were started with. A shard is judged
/// only once the restart has reached it and has no more of its copies to come, since until then it shows what
/// an earlier restart left. At the end, copies that differ in code are an objection too, if each of the
/// shard's has had its turn.
void review_rollout(const client::Survey& survey, const Turns& turns, Objections& objections);

/// A sentence for each module that some of those nodes were started with, and do not run because of an
/// `apply` or a restore. `passed_over` has, by node, its host's modules that it has not even started with.
std::vector<std::string> describe_unused_modules(
    const client::Survey& survey, const std::set<std::string>& nodes,
    const std::map<std::string, std::vector<CodeId>>& passed_over);

}  // namespace tw::operate
