#include "operate/rollout.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace tw::operate {

void review_rollout(const client::Survey& survey, bool restarted, Objections& objections) {
  for (ShardId id = 0; id < survey.shards.size(); ++id) {
    const client::ShardState& shard = survey.shards[id];
    const client::CopyState* leader = shard.leader();
    if (leader == nullptr) continue;
    const protocol::CodeStatus& code = leader->status->code;
    const auto other = std::ranges::find_if(shard.copies, [&](const client::CopyState& copy) {
      return copy.status && !copy.status->code.own.empty() && copy.status->code.own != code.own;
    });
    const auto is_own = [&](CodeId running) { return std::ranges::count(code.own, running) > 0; };
    if (other != shard.copies.end()) {
      if (!restarted) continue;
      objections.lasting.push_back(
          fmt::format("shard {} takes no new code, since {} and {} have different modules. Give every host "
                      "the same files",
                      id, survey.nodes[leader->node].entry.name, survey.nodes[other->node].entry.name));
    } else if (!code.refusal.empty()) {
      objections.lasting.push_back(code.refusal);
    } else if (!std::ranges::all_of(code.running, is_own)) {
      objections.passing.push_back(fmt::format("shard {} still runs its earlier code", id));
    }
  }
}

}  // namespace tw::operate
