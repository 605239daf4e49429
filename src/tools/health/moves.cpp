#include "health/moves.hpp"

#include <fmt/format.h>

namespace tw::health {

std::vector<Move> moves_of(const client::Survey& survey, ShardId id) {
  const auto name_of = [&](NodeId node) { return survey.nodes[node].entry.name; };
  const client::ShardState& shard = survey.shards[id];
  const client::CopyState* leader = shard.leader();
  std::vector<Move> moves;
  std::vector<NodeId> empty_homes = shard.planned;
  std::erase_if(empty_homes, [&](NodeId home) { return shard.copy_on(home) != nullptr; });
  for (std::size_t copy = 0; copy < shard.planned.size(); ++copy) {
    if (std::ranges::count(shard.planned, shard.copies[copy].node) > 0) continue;
    const NodeId home = empty_homes.at(moves.size());
    std::string state = "and is to move to " + name_of(home);
    for (const NodeId behind : leader != nullptr ? leader->status->behind : std::vector<NodeId>{}) {
      if (behind != shard.copies[copy].node && behind < survey.nodes.size())
        state = fmt::format("and is to move to {} once the copy on {} is current", name_of(home),
                            name_of(behind));
    }
    if (survey.nodes[home].failure) state = fmt::format("since {} is silent", name_of(home));
    if (leader != nullptr && leader->status->filling == home)
      state = fmt::format("until {} has been filled", name_of(home));
    moves.push_back({fmt::format("shard {}: the copy of {} is on {}, {}", id, name_of(home),
                                 name_of(shard.copies[copy].node), state)});
  }
  if (leader == nullptr || leader->status->vacant >= survey.nodes.size()) return moves;
  moves.push_back({fmt::format("shard {}: the place of {} is vacant{}", id, name_of(leader->status->vacant),
                               leader->status->lacks_spare ? ", and no spare node offers to take it" : ""),
                   true});
  return moves;
}

}  // namespace tw::health
