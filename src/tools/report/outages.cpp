#include "report/outages.hpp"

#include <algorithm>
#include <optional>
#include <ranges>

namespace tw::report {
namespace {

struct Sign {
  enum class Kind : std::uint8_t { stall, departure, homecoming };

  Kind kind = Kind::stall;
  Outage::Break pause;
  Time since{};            // For a homecoming, the departure that it ends.
  bool restarted = false;  // The node's process is younger than that.
  Span leaderless;         // The break of that departure.
  std::vector<NodeId> other_nodes;

  /// No election takes so long, so it may be the leader's followers that were away.
  [[nodiscard]] bool is_standstill() const { return leaderless.length() > calm; }
  /// The node, or the majority that it was part of, is back when the break ends.
  [[nodiscard]] bool ends_in_return() const {
    return kind == Kind::homecoming || restarted || (is_standstill() && !other_nodes.empty());
  }
};
using Signs = std::map<NodeId, std::vector<Sign>>;

void add_signs(const ShardSpec& shard, const Tally& tally, Signs& signs) {
  const NodeId home = shard.copies.front().node;
  NodeId leader = home;
  Span left_home;
  for (const Takeover& takeover : tally.takeovers) {
    const NodeId before = std::exchange(leader, takeover.node);
    const Span time{std::min(takeover.last_entry, takeover.time), takeover.time};
    if (before == home) left_home = time;
    if (before != home && leader == home) {
      // A handover is quick, however long the shard had been idle.
      const Span handover{std::max(time.first, time.last - slice_width), time.last};
      signs[home].push_back({Sign::Kind::homecoming,
                             {shard.id, handover},
                             left_home.first,
                             takeover.started > left_home.first,
                             left_home});
    } else if (time.last > history::hold_tolerance || leader != home) {
      const bool restarted = before == leader && (takeover.started > time.first || takeover.first);
      signs[before].push_back({Sign::Kind::departure, {shard.id, time}, time.first, restarted, time});
    }
  }
  for (const auto& [node, time] : tally.stalls)
    signs[node].push_back({Sign::Kind::stall, {shard.id, time}, time.first});
}

Outage::Kind kind_of(std::span<const Sign> signs) {
  if (std::ranges::any_of(signs, &Sign::restarted)) return Outage::Kind::down;
  Span stall;
  for (const Sign& sign : signs) {
    if (sign.kind == Sign::Kind::stall && sign.pause.time.length() > stall.length()) stall = sign.pause.time;
  }
  bool departed = false;
  for (const Sign& sign : signs) {
    if (sign.kind == Sign::Kind::stall) continue;
    const Span time = sign.pause.time;
    if (sign.kind == Sign::Kind::departure && stall.overlaps(time) && 2 * stall.length() >= time.length())
      return Outage::Kind::stalled;
    departed = true;
  }
  return departed ? Outage::Kind::unreachable : Outage::Kind::stalled;
}

/// Who was away together, so that a shard had no majority.
class Companies {
 public:
  explicit Companies(const Signs& by_node) {
    for (const auto& [node, signs] : by_node) {
      for (const Sign& sign : signs) {
        if (sign.other_nodes.empty()) continue;
        std::set<NodeId> nodes{sign.other_nodes.begin(), sign.other_nodes.end()};
        nodes.insert(node);
        by_start_.emplace(sign.since, std::move(nodes));
      }
    }
  }

  /// Of the standstills that began in that time.
  [[nodiscard]] std::set<NodeId> of(NodeId node, Span time) const {
    std::set<NodeId> all;
    for (auto each = by_start_.lower_bound(time.first); each != by_start_.end() && each->first <= time.last;
         ++each) {
      if (each->second.contains(node)) all.insert(each->second.begin(), each->second.end());
    }
    return all;
  }

 private:
  std::multimap<Time, std::set<NodeId>> by_start_;
};

/// One absence of a node, with the stalls around it.
struct Spell {
  std::span<const Sign> signs;
  Span extent;
  Time back = forever;  // When it first returned.
};

/// Takes it from the front of signs that are in order.
Spell take_spell(std::span<const Sign>& signs) {
  Spell spell{.extent = {signs.front().since, signs.front().pause.time.last}};
  std::size_t count = 0;
  for (const Sign& sign : signs) {
    if (count > 0 && (sign.since > later_by(spell.extent.last, calm) ||
                      (sign.kind != Sign::Kind::stall && sign.since >= spell.back)))
      break;
    spell.extent.include({sign.since, sign.pause.time.last});
    if (sign.ends_in_return()) spell.back = std::min(spell.back, sign.pause.time.last);
    ++count;
  }
  spell.signs = signs.first(count);
  signs = signs.subspan(count);
  return spell;
}

Outage outage_of(NodeId node, std::span<const Sign> signs) {
  Outage outage{.node = node, .kind = kind_of(signs)};
  for (const Sign& sign : signs) {
    outage.new_leader = outage.new_leader || sign.kind != Sign::Kind::stall;
    outage.extent.include({sign.since, sign.pause.time.last});
    outage.longest = std::max(outage.longest, sign.pause.time.length());
    outage.breaks.push_back(sign.pause);
    outage.other_nodes.insert(sign.other_nodes.begin(), sign.other_nodes.end());
  }
  return outage;
}

/// A node that goes again before it is calm is in the same outage, unless it goes with other nodes than
/// before.
std::vector<Outage> join(Signs by_node) {
  const Companies companies{by_node};
  std::vector<Outage> outages;
  for (auto& [node, signs] : by_node) {
    std::ranges::sort(signs, {}, &Sign::since);
    std::span<const Sign> joined;
    Time until{};
    Time back{};
    std::set<NodeId> company;
    for (std::span<const Sign> rest = signs; !rest.empty();) {
      const Spell spell = take_spell(rest);
      const bool follows = !joined.empty() && spell.extent.first <= later_by(until, calm);
      const Span away{follows ? std::min(back, spell.extent.first) : spell.extent.first - calm,
                      std::min(spell.back - Duration{1}, spell.extent.last)};
      const std::set<NodeId> before = std::exchange(company, companies.of(node, away));
      if (follows && company == before) {
        joined = {joined.begin(), spell.signs.end()};
        until = std::max(until, spell.extent.last);
      } else {
        if (!joined.empty()) outages.push_back(outage_of(node, joined));
        joined = spell.signs;
        until = spell.extent.last;
      }
      back = spell.back;
    }
    if (!joined.empty()) outages.push_back(outage_of(node, joined));
  }
  return outages;
}

bool are_most_copies(const ShardSpec& shard, const std::vector<NodeId>& nodes) {
  return 2 * nodes.size() >= shard.copies.size();
}

/// A shard that has lost its majority shows only that its leader stopped. The blame goes to those of its
/// copies that are known from other signs to have been away.
Signs blame_standstills(const Plan& plan, const Signs& signs) {
  Signs certain = signs;
  for (auto& [node, own] : certain)
    std::erase_if(own, [](const Sign& sign) { return sign.is_standstill() && !sign.restarted; });
  std::map<NodeId, Spans> away;
  for (const Outage& outage : join(std::move(certain)))
    away[outage.node].add({outage.extent.first.count(), outage.extent.last.count()});

  Signs blamed;
  for (const auto& [leader, own] : signs) {
    for (Sign sign : own) {
      const ShardSpec& shard = plan.shards[sign.pause.shard];
      const Spans::interval_type time{sign.leaderless.first.count(), sign.leaderless.last.count()};
      std::vector<NodeId> absent;
      for (const WorkerAddress copy : shard.copies) {
        if (sign.is_standstill() &&
            2 * boost::icl::length(away[copy.node] & time) >= boost::icl::length(time))
          absent.push_back(copy.node);
      }
      NodeId node = leader;
      if (!absent.empty() && (!shard.pinned || are_most_copies(shard, absent))) {
        if (!sign.restarted && std::ranges::count(absent, leader) == 0) node = std::ranges::min(absent);
        std::ranges::remove_copy(absent, std::back_inserter(sign.other_nodes), node);
      }
      blamed[node].push_back(std::move(sign));
    }
  }
  return blamed;
}

/// The tags at which its receivers have heard nothing from a shard that stopped at some moment in `stopped`.
std::optional<Span> silence_since(Span stopped, const std::vector<const Episode*>& episodes) {
  Span silence{forever, Time::min()};
  for (const Episode* episode : episodes) {
    if (episode->total.tags.last + calm < stopped.last) continue;
    for (const auto& [cell, lateness] : episode->cells | std::views::reverse) {
      if (lateness->tardy > 0 || lateness->tags.last + calm < stopped.first) break;
      silence.include(lateness->tags);
    }
  }
  return silence.first == forever ? std::nullopt : std::optional{silence};
}

/// The same for the receivers of those that wait for it, where its own receivers time nothing out.
std::optional<Span> silence_behind(const Plan& plan, ShardId shard, Span stopped,
                                   const std::vector<Episode>& episodes) {
  const std::vector<bool> fed = downstream_of(plan, {shard});
  std::vector<const Episode*> passed_on;
  for (const Episode& episode : episodes) {
    if (fed[episode.feed.shard] && !episode.feed.sources) passed_on.push_back(&episode);
  }
  return silence_since(stopped, passed_on);
}

/// For the shards that cannot work until an absent node is back.
void add_open_standstills(const Plan& plan, const std::vector<Episode>& episodes, const Absences& absences,
                          Signs& signs) {
  std::map<ShardId, std::vector<const Episode*>> by_sender;
  for (const Episode& episode : episodes) by_sender[episode.feed.shard].push_back(&episode);
  for (const ShardSpec& shard : plan.shards) {
    std::vector<NodeId> absent;
    for (const WorkerAddress copy : shard.copies) {
      if (absences.contains(copy.node)) absent.push_back(copy.node);
    }
    // Only those that it took to stop the shard.
    std::ranges::sort(absent, {}, [&](NodeId node) { return absences.at(node).last; });
    const NodeId home = shard.copies.front().node;
    if (shard.pinned && absences.contains(home)) {
      absent = {home};
    } else if (are_most_copies(shard, absent)) {
      absent.resize((shard.copies.size() + 1) / 2);
    } else {
      continue;
    }
    const Span stopped = absences.at(absent.back());
    std::optional<Span> silence = silence_since(stopped, by_sender[shard.id]);
    if (!silence) silence = silence_behind(plan, shard.id, stopped, episodes);
    if (!silence) continue;
    std::ranges::sort(absent);
    signs[absent.front()].push_back({.kind = Sign::Kind::departure,
                                     .pause = {shard.id, *silence},
                                     .since = silence->first,
                                     .other_nodes = {absent.begin() + 1, absent.end()}});
  }
}

}  // namespace

std::vector<Outage> find_outages(const Plan& plan, const std::vector<Tally>& tallies,
                                 const std::vector<Episode>& episodes, const Absences& absences) {
  Signs signs;
  for (const ShardSpec& shard : plan.shards) add_signs(shard, tallies[shard.id], signs);
  signs = blame_standstills(plan, signs);
  add_open_standstills(plan, episodes, absences, signs);
  return join(std::move(signs));
}

}  // namespace tw::report
