#include "report/outages.hpp"

#include <algorithm>

namespace tw::report {
namespace {

struct Sign {
  enum class Kind : std::uint8_t { stall, departure, homecoming };

  Kind kind = Kind::stall;
  Outage::Break pause;
  Time since{};            // For a homecoming, the departure that it ends.
  bool restarted = false;  // The node's process is younger than that.
};
using Signs = std::map<NodeId, std::vector<Sign>>;

void add_signs(const ShardSpec& shard, const Tally& tally, Signs& signs) {
  const NodeId home = shard.copies.front().node;
  NodeId leader = home;
  Time left_home{};
  for (const Takeover& takeover : tally.takeovers) {
    const NodeId before = std::exchange(leader, takeover.node);
    const Span time{std::min(takeover.last_entry, takeover.time), takeover.time};
    if (before == home) left_home = time.first;
    if (before != home && leader == home) {
      // A handover is quick, however long the shard had been idle.
      const Span handover{std::max(time.first, time.last - slice_width), time.last};
      signs[home].push_back(
          {Sign::Kind::homecoming, {shard.id, handover}, left_home, takeover.started > left_home});
    } else if (time.last > history::hold_tolerance || leader != home) {
      const bool restarted = before == leader && (takeover.started > time.first || takeover.first);
      signs[before].push_back({Sign::Kind::departure, {shard.id, time}, time.first, restarted});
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

}  // namespace

std::vector<Outage> find_outages(const Plan& plan, const std::vector<Tally>& tallies) {
  Signs by_node;
  for (const ShardSpec& shard : plan.shards) add_signs(shard, tallies[shard.id], by_node);

  std::vector<Outage> outages;
  for (auto& [node, signs] : by_node) {
    std::ranges::sort(signs, {}, &Sign::since);
    for (auto next = signs.begin(); next != signs.end();) {
      const auto first = next;
      Outage& outage = outages.emplace_back(Outage{.node = node});
      for (; next != signs.end() && (next == first || next->since <= later_by(outage.extent.last, calm));
           ++next) {
        outage.new_leader = outage.new_leader || next->kind != Sign::Kind::stall;
        outage.extent.include({next->since, next->pause.time.last});
        outage.longest = std::max(outage.longest, next->pause.time.length());
        outage.breaks.push_back(next->pause);
      }
      outage.kind = kind_of({first, next});
    }
  }
  return outages;
}

}  // namespace tw::report
