#include "report/incidents.hpp"

#include <algorithm>
#include <optional>

#include "report/holders.hpp"
#include "report/outages.hpp"
#include "report/time_index.hpp"
#include "skew/text.hpp"

namespace tw::report {
namespace {

using history::Verdict;

/// Lesser outages are common on a busy host, so they explain only what began and ended with them.
bool is_major(const Outage& outage) { return outage.new_leader || outage.longest >= slice_width; }

/// How long the federation may take to catch up after it.
Duration aftermath_of(const Outage& outage) {
  return is_major(outage) ? calm : std::min(calm, 4 * outage.longest);
}

/// The tags that a break can make late. Those that were still awaited when it began are earlier than it.
Span reach(const Outage& outage, Span time) {
  return {time.first - std::max(slice_width, aftermath_of(outage)), time.last + aftermath_of(outage)};
}

/// The same for a stall by itself, whatever others the outage has.
Span reach(Span stall) { return reach({.longest = stall.length()}, stall); }

Verdict commonest_verdict(const Lateness& lateness) {
  return static_cast<Verdict>(std::ranges::max_element(lateness.verdicts) - lateness.verdicts.begin());
}

/// Gives each episode to an outage if one explains it. The others are blamed by their verdicts.
class Inquiry {
 public:
  Inquiry(const Plan& plan, const std::vector<Tally>& tallies, std::vector<Outage> outages)
      : plan_(plan), tallies_(tallies), outages_(std::move(outages)), fallout_(plan) {
    constexpr std::array names{"stalled", "unreachable", "down"};
    // In rising order of how much they explain.
    std::ranges::stable_sort(outages_, {}, [](const Outage& one) {
      return std::pair{one.new_leader, one.longest};
    });
    for (std::size_t place = 0; place < outages_.size(); ++place) {
      const Outage& outage = outages_[place];
      incidents_.push_back({names.at(static_cast<std::size_t>(outage.kind)), outage.node});
      incidents_.back().other_nodes = outage.other_nodes;
      for (const Outage::Break& pause : outage.breaks) {
        outages_at_.add(reach(outage, pause.time), place);
        if (!outage.new_leader) stalls_at_.add(reach(pause.time), place);
        if (plan.shards[pause.shard].realtime) realtime_outages_at_.add(reach(outage, pause.time), place);
      }
    }
  }

  std::vector<Incident> run(const std::vector<Episode>& episodes) {
    std::vector<Episode> unexplained;
    for (const Episode& episode : episodes) {
      if (Episode rest = blame_outages(episode); !rest.cells.empty()) unexplained.push_back(std::move(rest));
    }
    blame_by_verdicts(std::move(unexplained));
    join_shared_outages();
    std::erase_if(incidents_, [](const Incident& incident) { return incident.cells.empty(); });
    for (Incident& incident : incidents_) {
      if (incident.cause.empty()) incident.cause = skew::to_text(commonest_verdict(incident.lateness));
    }
    return std::move(incidents_);
  }

 private:
  [[nodiscard]] NodeId leader(ShardId shard, Time time) const {
    return leader_at(plan_.shards[shard], tallies_[shard], time);
  }
  [[nodiscard]] std::pair<NodeId, NodeId> ends_of(const Episode& episode) const {
    const Time start = episode.total.tags.first;
    return {leader(episode.feed.shard, start), leader(episode.receiver, start)};
  }

  [[nodiscard]] bool is_direct(std::size_t place, const Cell& cell) const {
    const auto on_node = [&](ShardId shard) {
      if (place < outages_.size() &&
          std::ranges::count(outages_[place].breaks, shard, &Outage::Break::shard) > 0)
        return true;
      return leader(shard, cell.slice) == incidents_[place].node;
    };
    return on_node(cell.feed.shard) || on_node(cell.receiver);
  }

  void give(std::size_t place, const Cell& cell, const Lateness& lateness) {
    Incident& incident = incidents_[place];
    incident.lateness.add(lateness);
    incident.direct_timeouts += is_direct(place, cell) ? lateness.timeouts : 0;
    incident.cells.insert(cell);
  }
  void give(std::size_t place, const Episode& episode) {
    for (const auto& [cell, lateness] : episode.cells) give(place, cell, *lateness);
  }

  /// On a busy host, short stalls join into an outage of any length. A sender that they held up would be
  /// heard between them.
  [[nodiscard]] bool is_silent_between_stalls(std::size_t place, const Episode& episode, Span tags) const {
    return !outages_[place].new_leader && episode.total.tardy == 0 &&
           !(stalls_at_.covers(place, tags.first) && stalls_at_.covers(place, tags.last));
  }

  /// For an episode that begins within the outage's reach.
  [[nodiscard]] bool coincides(std::size_t place, const Episode& episode) const {
    const Outage& outage = outages_[place];
    const Span tags = episode.total.tags;
    for (const auto& [cell, lateness] : episode.cells) {
      if (is_silent_between_stalls(place, episode, lateness->tags)) return false;
    }
    // On a small host the bulk thread stalls all the time, which shards with deadlines do not feel.
    if (!is_major(outage) && plan_.shards[episode.feed.shard].realtime &&
        plan_.shards[episode.receiver].realtime)
      return realtime_outages_at_.covers(place, tags.first) && realtime_outages_at_.covers(place, tags.last);
    return tags.last <= reach(outage, outage.extent).last;
  }

  /// A lost majority that lasts explains more than the aftermath of any outage, however great.
  [[nodiscard]] std::optional<std::size_t> standstill_behind(const Episode& episode, const Cell& cell,
                                                             Time tag) {
    return outages_at_.last_at(tag, [&](std::size_t one) {
      const Outage& outage = outages_[one];
      return !outage.other_nodes.empty() && tag <= outage.extent.last &&
             (is_direct(one, cell) || (!episode.feed.sources && fallout_.reaches(outage.node, episode)));
    });
  }

  /// Returns what no outage explains.
  Episode blame_outages(const Episode& episode) {
    Episode rest{episode.receiver, episode.feed};
    const std::optional<std::size_t> whole =
        outages_at_.last_at(episode.total.tags.first, [&](std::size_t place) {
          const Outage& outage = outages_[place];
          return (coincides(place, episode) || (is_major(outage) && !episode.feed.sources)) &&
                 fallout_.reaches(outage.node, episode);
        });
    for (const auto& [cell, lateness] : episode.cells) {
      // An episode with a cause of its own still yields the part that a major outage falls on. One next door
      // comes before a greater one further off.
      std::optional<std::size_t> place =
          outages_at_.last_at(lateness->tags.first, [&, at = cell, tags = lateness->tags](std::size_t one) {
            return is_major(outages_[one]) && is_direct(one, at) &&
                   !is_silent_between_stalls(one, episode, tags);
          });
      if (!place) {
        place = std::max(whole, outages_at_.last_at(lateness->tags.first, [&](std::size_t one) {
          return is_major(outages_[one]) && !episode.feed.sources &&
                 fallout_.reaches(outages_[one].node, episode);
        }));
      }
      if (place && outages_[*place].extent.last < lateness->tags.first)
        place = standstill_behind(episode, cell, lateness->tags.first).value_or(*place);
      if (place) {
        give(*place, cell, *lateness);
      } else {
        rest.add(cell, *lateness);
      }
    }
    return rest;
  }

  /// Nodes that were away together, so that a shard had no majority, make one incident.
  void join_shared_outages() {
    for (std::size_t place = 0; place < outages_.size(); ++place) {
      if (incidents_[place].other_nodes.empty()) continue;
      for (std::size_t other = 0; other < outages_.size(); ++other) {
        if (other == place || incidents_[other].cells.empty() ||
            outages_[other].kind != outages_[place].kind ||
            !incidents_[place].other_nodes.contains(incidents_[other].node) ||
            !outages_[other].extent.overlaps(outages_[place].extent))
          continue;
        Incident& whole = incidents_[place];
        Incident part = std::exchange(incidents_[other], {});
        whole.lateness.add(part.lateness);
        whole.direct_timeouts += part.direct_timeouts;
        whole.cells.merge(part.cells);
        whole.other_nodes.merge(part.other_nodes);
        whole.other_nodes.insert(whole.node);
        whole.node = whole.other_nodes.extract(whole.other_nodes.begin()).value();
      }
    }
  }

  void note_bad_links(const std::vector<Episode>& episodes) {
    for (const Episode& episode : episodes) {
      if (commonest_verdict(episode.total) != Verdict::network) continue;
      const auto [sender, receiver] = ends_of(episode);
      bad_links_[sender].add(around(episode.total.tags), receiver);
      bad_links_[receiver].add(around(episode.total.tags), sender);
    }
  }

  static Span around(Span tags) { return {tags.first - calm, tags.last + calm}; }

  NodeId suspect(const Episode& episode) {
    const auto [sender, receiver] = ends_of(episode);
    const Lateness& total = episode.total;
    const auto bad_links = [&](NodeId node) { return bad_links_[node].count_at(total.tags.first); };
    switch (commonest_verdict(total)) {
      case Verdict::stalled_receiver:
        return receiver;
      case Verdict::clock:
        return 2 * total.receivers_clock > total.count(Verdict::clock) ? receiver : sender;
      case Verdict::network:
        return bad_links(receiver) > bad_links(sender) ? receiver : sender;
      default:
        return sender;
    }
  }

  void blame_by_verdicts(std::vector<Episode> episodes) {
    note_bad_links(episodes);
    // A sender with inputs may only be passing on another's lateness, so those go last, upstream first.
    const auto may_be_victim = [](const Episode& episode) {
      const Verdict verdict = commonest_verdict(episode.total);
      return !episode.feed.sources &&
             (verdict == Verdict::late_sender || verdict == Verdict::too_close_to_tell);
    };
    std::ranges::stable_sort(episodes, {}, [&](const Episode& episode) {
      return std::tuple{may_be_victim(episode), slice_of(episode.total.tags.first), episode.total.first_rank};
    });
    TimeIndex open;
    // Only a message that has come shows why it was late. Those that victims passed on show nothing.
    std::map<std::size_t, Feed> silent;
    for (const Episode& episode : episodes) {
      const NodeId node = suspect(episode);
      const Time start = episode.total.tags.first;
      std::optional<std::size_t> place =
          open.last_at(start, [&](std::size_t one) { return incidents_[one].node == node; });
      if (!place && may_be_victim(episode)) {
        place = open.last_at(
            start, [&](std::size_t one) { return fallout_.reaches(incidents_[one].node, episode); });
      }
      if (!place) {
        place = incidents_.size();
        incidents_.push_back({.node = node});
        silent[*place] = episode.feed;
      }
      if (const auto root = silent.find(*place); root != silent.end() && episode.total.tardy > 0 &&
                                                 (root->second == episode.feed || !may_be_victim(episode)))
        silent.erase(root);
      give(*place, episode);
      if (incidents_[*place].node == node) open.add(around(episode.total.tags), *place);
    }
    for (const auto& [place, feed] : silent) incidents_[place].cause = "silent sender";
  }

  const Plan& plan_;
  const std::vector<Tally>& tallies_;
  std::vector<Outage> outages_;
  Fallout fallout_;
  TimeIndex outages_at_;
  TimeIndex realtime_outages_at_;
  TimeIndex stalls_at_;
  std::map<NodeId, TimeIndex> bad_links_;  // The peers with which a node had network trouble.
  std::vector<Incident> incidents_;        // First one for each outage.
};

}  // namespace

void put_largest_first(std::vector<Incident>& incidents) {
  std::ranges::stable_sort(incidents, std::greater{}, [](const Incident& incident) {
    return incident.lateness.timeouts + incident.lateness.tardy;
  });
}

std::vector<Incident> find_incidents(const Plan& plan, const std::vector<Tally>& tallies, Time first_slice,
                                     const Absences& absences) {
  const std::vector<Episode> episodes = find_episodes(tallies, first_slice);
  std::vector<Incident> incidents =
      Inquiry{plan, tallies, find_outages(plan, tallies, episodes, absences)}.run(episodes);
  for (Incident& incident : incidents) incident.holders = holders_in(incident.lateness, tallies);
  put_largest_first(incidents);
  return incidents;
}

}  // namespace tw::report
