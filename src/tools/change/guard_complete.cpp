#include <algorithm>
#include <map>

#include "base/text.hpp"
#include "change/compare.hpp"
#include "change/crossing.hpp"

namespace tw::change {
namespace {

/// The first tag at which it may send of its own accord: for a client's message, or for an event that it has.
Tag earliest_cause(const Crossing& crossing, FederateId id) {
  const history::Snapshot& saved = crossing.heir(id);
  if (saved.ended || saved.is_vacant()) return Tag::never();
  if (crossing.after.type(id).kind == abi::Kind::ingress)
    return crossing.after.federate(id).ingress.client_tags ? saved.floor : Tag::never();
  return next_event(saved);
}

/// What the change leaves of each federate's past.
struct Foothold {
  bool unchanged = false;  // It always waited, and still sends only where it may have before.
  Tag passed;              // It must be brought no tag before this.
  bool is_new = false;     // To waiting, at least.
};

std::vector<Foothold> footholds(const Crossing& crossing) {
  const std::vector<bool> was_guarded = audit::need_the_whole_picture(crossing.before);
  std::map<std::string_view, bool> same_types;
  const auto is_same_type = [&](const abi::TypeInfo& before, const abi::TypeInfo& after) {
    if (before.name != after.name) return false;
    const auto [same, is_first] = same_types.try_emplace(after.name);
    if (is_first) same->second = std::ranges::count(compare(before, after), "type changed", &Edit::kind) == 0;
    return same->second;
  };
  std::vector<Foothold> all;
  for (FederateId is = 0; is < crossing.after.size(); ++is) {
    const FederateId was = crossing.lineage.predecessor(is);
    const history::Snapshot& heir = crossing.heir(is);
    const bool was_spare =
        was != none && crossing.before.federate(was).seat && !crossing.after.federate(is).seat;
    if (was == none || !was_guarded[was] ||
        (was_spare && crossing.still.snapshot(crossing.before, was).is_vacant())) {
      // It lacks what others sent before the stop, or may have timed them out.
      all.push_back(
          {false, std::max({heir.floor, crossing.still.stop.next(), crossing.still.overdue.next()}), true});
    } else {
      all.push_back({is_same_type(crossing.before.type(was), crossing.after.type(is)) &&
                         heir.ended == crossing.still.snapshot(crossing.before, was).ended,
                     heir.floor});
    }
  }
  return all;
}

/// Whether it may have sent something up to the stop that `delay` would bring after it.
bool may_be_on_its_way(const Crossing& crossing, FederateId sender, Delay delay) {
  const FederateId was = crossing.lineage.predecessor(sender);
  if (was == none) return false;
  const Tag floor = crossing.still.snapshot(crossing.before, was).floor;
  const Tag resume = crossing.still.stop.next();
  return floor > Tag{} && delay.apply(std::min(floor, resume)) > resume;
}

/// A new connection starts empty, and its receiver would take that for the sender's silence.
void list_missing_starts(const Crossing& crossing, const std::vector<bool>& guarded) {
  const Atlas& after = crossing.after;
  for (FederateId is = 0; is < after.size(); ++is) {
    if (!guarded[is]) continue;
    const FederateId was = crossing.lineage.predecessor(is);
    for (std::uint32_t input = 0; input < after.sources(is).size(); ++input) {
      const audit::Source& source = after.sources(is)[input];
      if ((was != none && crossing.lineage.old_inputs(is)[input] != none) ||
          !may_be_on_its_way(crossing, source.sender, source.delay))
        continue;
      crossing.review.losses.push_back(
          {Saved::messages, (was == none ? after.federate(is) : crossing.before.federate(was)).name, 0,
           fmt::format(
               "it must miss nothing, but {} is new, and lacks what was sent in the last {} before the stop",
               after.connection_name(is, input),
               source.delay.microstep ? "microstep" : tw::to_text(source.delay.after))});
    }
  }
}

bool is_new_or_shorter(const Crossing& crossing, FederateId is, std::size_t input) {
  const std::uint32_t match = crossing.lineage.old_inputs(is)[input];
  return match == none ||
         crossing.after.sources(is)[input].delay.apply({}) <
             crossing.before.sources(crossing.lineage.predecessor(is))[match].delay.apply({});
}

/// For a forecast, in which any client may turn out to be behind the stop. These are the ports from which a
/// new way leads to a federate that need not have waited for them.
void list_needed_ports(const Crossing& crossing, const std::vector<bool>& guarded) {
  const Atlas& after = crossing.after;
  const std::vector<Foothold> foothold = footholds(crossing);
  std::vector<FederateId> unvisited;
  for (FederateId is = 0; is < after.size(); ++is) {
    for (std::size_t input = 0; guarded[is] && input < after.sources(is).size(); ++input) {
      const FederateId sender = after.sources(is)[input].sender;
      if (foothold[is].is_new || !foothold[sender].unchanged || is_new_or_shorter(crossing, is, input))
        unvisited.push_back(sender);
    }
  }
  for (std::vector<bool> seen(after.size()); !unvisited.empty();) {
    const FederateId id = unvisited.back();
    unvisited.pop_back();
    if (!guarded[id] || seen[id]) continue;
    seen[id] = true;
    const FederateId was = crossing.lineage.predecessor(id);
    if (was != none && after.type(id).kind == abi::Kind::ingress && after.federate(id).ingress.client_tags)
      crossing.review.needed_ports.insert(was);
    for (const audit::Source& source : after.sources(id)) unvisited.push_back(source.sender);
  }
}

}  // namespace

// A federate that always waits has not passed what may yet come by a way on which nothing has changed. It
// knew nothing of any other. Delays are left out, so this errs towards refusing.
void guard_complete_federates(const Crossing& crossing) {
  const Atlas& after = crossing.after;
  const std::vector<bool> guarded = audit::need_the_whole_picture(after);
  list_missing_starts(crossing, guarded);
  if (!crossing.still.is_stuck.empty()) list_needed_ports(crossing, guarded);
  std::vector<std::pair<Tag, FederateId>> laggards;
  for (FederateId id = 0; id < after.size(); ++id) {
    const Tag cause = earliest_cause(crossing, id);
    if (guarded[id] && cause <= crossing.still.left_through(crossing.lineage.predecessor(id)))
      laggards.emplace_back(cause, id);
  }
  if (laggards.empty()) return;
  std::ranges::sort(laggards);
  const std::vector<Foothold> foothold = footholds(crossing);

  // New ways out of each federate, to receivers that matter.
  std::vector<std::vector<FederateId>> new_receivers(after.size());
  for (FederateId is = 0; is < after.size(); ++is) {
    if (!guarded[is]) continue;
    for (std::size_t input = 0; input < crossing.lineage.old_inputs(is).size(); ++input) {
      const audit::Source& source = after.sources(is)[input];
      if (!foothold[is].unchanged || !foothold[source.sender].unchanged ||
          is_new_or_shorter(crossing, is, input))
        new_receivers[source.sender].push_back(is);
    }
  }

  std::vector<std::array<bool, 2>> reached(after.size());  // By the old ways alone, and by a new one.
  for (const auto& [cause, laggard] : laggards) {
    for (std::vector<std::pair<FederateId, bool>> unvisited{{laggard, false}}; !unvisited.empty();) {
      const auto [id, anew] = unvisited.back();
      unvisited.pop_back();
      if (!guarded[id] || std::exchange(reached[id][anew ? 1 : 0], true)) continue;
      if (anew && cause < foothold[id].passed) {
        crossing.review.obstacles.push_back(
            fmt::format("{} may still send at {}, and the change would bring that to {}, which is past "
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
