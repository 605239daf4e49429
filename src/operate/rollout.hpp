#pragma once

#include "client/survey.hpp"

namespace tw::operate {

/// What a look at the federation has against going on with a rolling restart.
struct Objections {
  std::vector<std::string> lasting;
  std::vector<std::string> passing;  // Waiting may cure them.
};

/// Adds the shards that have yet to move to the code that their copies were started with. Once all nodes are
/// `restarted`, copies that differ in it are an objection too.
void review_rollout(const client::Survey& survey, bool restarted, Objections& objections);

}  // namespace tw::operate
