#include <algorithm>

#include "change/crossing.hpp"

namespace tw::change {
namespace {

/// Tardy messages count, since their handlers have yet to run.
bool holds_work_through(const history::Snapshot& snapshot, Tag stop) {
  return next_event(snapshot) <= stop || std::ranges::any_of(snapshot.inputs, [&](const auto& input) {
           return !input.queue.empty() && input.queue.front().tag <= stop;
         });
}

}  // namespace

std::vector<bool> find_backlogs(const Crossing& crossing) {
  std::vector<FederateId> holders;
  for (FederateId is = 0; is < crossing.after.size(); ++is) {
    const FederateId was = crossing.lineage.predecessor(is);
    if (holds_work_through(crossing.heir(is), crossing.still.left_through(was))) holders.push_back(is);
  }
  std::vector<bool> found = crossing.after.descendants(std::move(holders));
  for (const ShardSpec& shard : crossing.after.plan().shards) {
    for (const Owed& owed : crossing.heirs[shard.id].owed) found[shard.federates[owed.federate].id] = true;
  }
  return found;
}

void list_unsent_backlogs(const Crossing& crossing) {
  const Atlas& before = crossing.before;
  std::vector<FederateId> holders;
  for (FederateId was = 0; was < before.size(); ++was) {
    if (holds_work_through(crossing.still.snapshot(before, was), crossing.still.left_through(was)))
      holders.push_back(was);
  }
  const std::vector<bool> may_send = before.descendants(std::move(holders));
  for (FederateId was = 0; was < before.size(); ++was) {
    if (!may_send[was]) continue;
    const FederateId is = crossing.successor(was);
    std::vector<bool> stays(before.sources(was).size());
    for (std::uint32_t input = 0; is != none && input < crossing.after.sources(is).size(); ++input) {
      if (const std::uint32_t old = crossing.lineage.old_inputs(is)[input]; old != none)
        stays[old] =
            before.sources(was)[old].delay.apply({}) == crossing.after.sources(is)[input].delay.apply({});
    }
    for (std::uint32_t old = 0; old < stays.size(); ++old) {
      if (stays[old] || !may_send[before.sources(was)[old].sender]) continue;
      crossing.review.losses.push_back(
          {Saved::messages, before.federate(was).name, 0,
           fmt::format("{} is gone or has another delay, and its sender still has work from before the stop",
                       before.connection_name(was, old))});
    }
  }
}

}  // namespace tw::change
