#include <algorithm>

#include "base/text.hpp"
#include "change/crossing.hpp"

namespace tw::change {
namespace {

/// The first tag at which it may send of its own accord: for a client's message, or for an event that it has.
Tag earliest_cause(const Crossing& crossing, FederateId id) {
  const history::Snapshot& saved = crossing.heir(id);
  if (saved.ended) return Tag::never();
  if (crossing.after.type(id).kind == abi::Kind::ingress)
    return crossing.after.federate(id).ingress.client_tags ? saved.floor : Tag::never();
  return next_event(saved);
}

}  // namespace

// A federate that always waits has not passed what its old senders may yet send. It knew nothing of the new
// ones. Delays are left out, so this errs towards refusing.
void guard_complete_federates(const Crossing& crossing) {
  const Atlas& after = crossing.after;
  const std::vector<bool> guarded = audit::need_the_whole_picture(after);
  std::vector<std::pair<Tag, FederateId>> laggards;
  for (FederateId id = 0; id < after.size(); ++id) {
    if (const Tag cause = earliest_cause(crossing, id); guarded[id] && cause <= crossing.still.stop)
      laggards.emplace_back(cause, id);
  }
  std::ranges::sort(laggards);

  // New connections out of each federate, to receivers that matter.
  std::vector<std::vector<FederateId>> new_receivers(after.size());
  for (FederateId is = 0; is < after.size() && !laggards.empty(); ++is) {
    if (!guarded[is]) continue;
    const FederateId was = crossing.lineage.predecessor(is);
    const std::vector<std::uint32_t>& matches = crossing.lineage.old_inputs(is);
    for (std::size_t input = 0; input < matches.size(); ++input) {
      const audit::Source& source = after.sources(is)[input];
      if (matches[input] == none ||
          source.delay.apply({}) < crossing.before.sources(was)[matches[input]].delay.apply({}))
        new_receivers[source.sender].push_back(is);
    }
  }

  std::vector<std::array<bool, 2>> reached(after.size());  // By the old ways alone, and by a new one.
  for (const auto& [cause, laggard] : laggards) {
    for (std::vector<std::pair<FederateId, bool>> unvisited{{laggard, false}}; !unvisited.empty();) {
      const auto [id, anew] = unvisited.back();
      unvisited.pop_back();
      if (!guarded[id] || std::exchange(reached[id][anew ? 1 : 0], true)) continue;
      if (anew && cause < crossing.heir(id).floor) {
        crossing.review.obstacles.push_back(
            fmt::format("{} may still send at {}, and a new connection would bring that to {}, which is past "
                        "it and must miss nothing. "
                        "First let it get beyond the stop",
                        after.federate(laggard).name, tw::to_text(cause), after.federate(id).name));
        continue;
      }
      for (const FederateId receiver : after.receivers(id)) unvisited.emplace_back(receiver, anew);
      for (const FederateId receiver : new_receivers[id]) unvisited.emplace_back(receiver, true);
    }
  }
}

}  // namespace tw::change
