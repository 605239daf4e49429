#include "skew/node_clock.hpp"

#include <algorithm>
#include <utility>

namespace tw::skew {
namespace {

using namespace std::chrono_literals;
using std::chrono::abs;

/// More than any time zone. Timers catch up over a leap, so a node with peers takes no larger one.
constexpr Duration longest_leap = 27h;
/// A node that has led nothing for this long has made no tag of its present time.
constexpr Duration idle_after = 1s;
/// How long peers get to speak up, if they are silent: a hundredth of the leap, within these.
constexpr Duration least_wait = 1s;
constexpr Duration longest_wait = 30s;
/// A refused peer is called again well within this, for as long as there is anything to tell it.
constexpr Duration refusal_stands = 10s;

/// The peer's time, which may have slewed since it was heard.
history::Offset time_of(const Sighting& peer, Duration now) {
  const Duration slewed = std::clamp(peer.correction, Duration{}, slew_in(now - peer.heard_at));
  return {peer.wall.value + peer.correction - slewed / 2, peer.wall.bound + slewed / 2};
}

/// Between two middle clocks any time will do, so one host of two cannot drag the other along.
Duration middle_nearest(Duration setting, std::vector<Duration>& votes) {
  std::ranges::sort(votes);
  return std::clamp(setting, votes[(votes.size() - 1) / 2], votes[votes.size() / 2]);
}

bool is_behind(const PeerOffset& peer) { return peer.offset.value < Duration{}; }

bool is_in_company(const std::map<NodeId, Sighting>& peers, Duration now) {
  return std::ranges::any_of(peers, [now](const auto& peer) { return peer.second.heard_at >= now - stale; });
}

}  // namespace

void NodeClock::declare(Duration max_skew, bool has_peers) {
  const std::scoped_lock lock{mutex_};
  tolerance_ = std::max(tolerance_, max_skew);
  if (has_peers) has_peers_ = true;
}

void NodeClock::hear(std::span<const Sighting> sightings) {
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock || sightings.empty()) return;
  for (const Sighting& sighting : sightings) {
    Sighting& known = peers_.try_emplace(sighting.node, sighting).first->second;
    if (sighting.heard_at >= known.heard_at) note_setting_back(std::exchange(known, sighting), sighting);
    a_peer_leads_ = a_peer_leads_ || sighting.correction > Duration{};
  }
  find_setting_ahead(std::ranges::max(sightings, {}, &Sighting::heard_at).heard_at);
}

void NodeClock::share(BootClocks& boots) {
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock) return;
  boots_.hear(boots);
  boots.hear(boots_);
}

// Its lead has become a correction, like that of a log. But it gives that up at half speed, unless we follow.
void NodeClock::note_setting_back(const Sighting& before, const Sighting& after) {
  const Duration lead = before.wall.value - before.wall.bound + before.correction - setting_.load();
  if (has_started() && lead > tolerance_ && after.correction > before.correction + tolerance_)
    awaits_peer_until_ = after.heard_at + 2 * std::min(lead, far_off) + stale;
}

void NodeClock::find_setting_ahead(Duration now) {
  const auto most_since = [&](Duration since) {
    votes_.clear();
    for (const auto& [node, peer] : peers_) {
      const history::Offset time = time_of(peer, now);
      if (peer.heard_at >= since) votes_.push_back(time.value - time.bound);
    }
    std::ranges::sort(votes_);
    return votes_[(votes_.size() - 1) / 2];
  };
  Duration most = most_since(now - stale);
  // One peer's word is no better than our own, but it can uphold what several have said.
  if (votes_.size() == 1) {
    const Duration last_said = peers_.size() > 1 ? most_since(Duration::min()) : Duration::min();
    most = std::min(most, std::max(setting_ahead_.load(), last_said));
  }
  setting_ahead_ = most > setting_.load() + tolerance_ ? most : Duration::min();
}

void NodeClock::hear_of_far_clock(const Sighting& refused) {
  const std::scoped_lock lock{mutex_};
  refused_[refused.node] = refused;
  refused_at_ = std::max(refused_at_.load(), refused.heard_at);
}

// Either clock may have been set since.
std::vector<PeerOffset> NodeClock::still_refused(Duration now, Duration wall) {
  std::erase_if(refused_, [&](const auto& refused) {
    const auto linked = peers_.find(refused.first);
    return refused.second.heard_at < now - refusal_stands ||
           (linked != peers_.end() && linked->second.heard_at > refused.second.heard_at);
  });
  std::vector<PeerOffset> far;
  for (const auto& [node, peer] : refused_) {
    if (abs(peer.wall.value - wall) - peer.wall.bound > far_off)
      far.push_back({node, {peer.wall.value - wall, peer.wall.bound}});
  }
  return far;
}

std::optional<Dissent> NodeClock::dissent(Duration now, Duration wall) {
  if (refused_at_.load() < now - refusal_stands) return Dissent{};
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock) return std::nullopt;
  Dissent dissent{still_refused(now, wall)};
  const auto behind = std::ranges::count_if(dissent.peers, is_behind);
  const auto most = std::max(behind, std::ssize(dissent.peers) - behind);
  const auto linked = std::ranges::count_if(peers_, [&](const auto& peer) {
    return peer.second.heard_at >= now - stale && !refused_.contains(peer.first);
  });
  // One peer's word is no better than our own.
  dissent.outvoted = most > 1 && 2 * most > std::ssize(dissent.peers) + linked;
  return dissent;
}

Standing NodeClock::standing(Duration now, Duration setting) {
  const std::scoped_lock lock{mutex_};
  std::map<NodeId, Sighting> latest;
  for (const auto& [node, peer] : refused_) {
    if (peer.heard_at >= now - refusal_stands) latest[node] = peer;
  }
  for (const auto& [node, peer] : peers_) {
    if (latest.contains(node) ? peer.heard_at > latest[node].heard_at : peer.heard_at >= now - stale)
      latest[node] = peer;
  }
  votes_.assign(1, setting);
  for (const auto& [node, peer] : latest) {
    const history::Offset time = time_of(peer, now);
    votes_.push_back(std::clamp(setting, time.value - time.bound, time.value + time.bound));
  }
  const Duration middle = middle_nearest(setting, votes_);
  const auto agreeing = std::ranges::count_if(latest, [&](const auto& peer) {
    const history::Offset time = time_of(peer.second, now);
    return abs(time.value - middle) <= time.bound + tolerance_;
  });
  const bool agrees = abs(setting - middle) <= tolerance_;
  return {agrees ? Duration{} : setting - middle, static_cast<std::size_t>(agreeing) + (agrees ? 1 : 0)};
}

void NodeClock::start(Duration now, Duration setting) {
  setting_ = first_setting_ = setting;
  started_ = now;
}

Duration NodeClock::goal(Duration wall) {
  const Duration setting = setting_;
  if (abs(wall - setting) <= tolerance_) return wall;
  votes_.assign(1, wall);
  for (const auto& [node, peer] : peers_)
    votes_.push_back(
        std::clamp(setting, peer.wall.value - peer.wall.bound, peer.wall.value + peer.wall.bound));
  const Duration median = middle_nearest(setting, votes_);
  return std::clamp(median, std::min(setting, wall), std::max(setting, wall));
}

/// A time above this is certainly ahead of most peers'.
Duration NodeClock::level_of_peers(Duration now) {
  votes_.clear();
  for (const auto& [node, peer] : peers_) {
    const history::Offset time = time_of(peer, now);
    votes_.push_back(time.value + time.bound);
  }
  std::ranges::sort(votes_);
  return votes_[votes_.size() / 2];
}

// A peer that is ahead only because its wall clock is has no following. A small lead needs most peers, since
// a lone one soon gives it up. A large one comes from a log, and would hold that log's shard still for as
// long.
Duration NodeClock::lead_to_follow(Duration goal, Duration now) {
  Duration lead = goal;
  votes_.clear();
  for (const auto& [node, peer] : peers_) {
    const history::Offset time = time_of(peer, now);
    const Duration offer = std::min(time.value - time.bound, goal + peer.correction);
    const bool within_reach = offer <= setting_.load() + longest_leap;
    votes_.push_back(within_reach ? offer : goal);
    if (within_reach && offer > goal + far_off) lead = std::max(lead, offer);
  }
  if (votes_.size() == 1 && now < awaits_peer_until_) return lead;
  std::ranges::sort(votes_);
  return std::max(lead, votes_[(votes_.size() - 1) / 2]);
}

Duration NodeClock::next_setting(Duration now, Duration wall) {
  const Duration setting = setting_;
  const Duration elapsed = std::max(now - steered_at_, Duration{});
  const bool idle = leaders_ == 0 && led_at_.load() < now - idle_after;
  if (peers_.empty()) {
    if (has_peers_ && wall > setting + far_off && !bears_out_(wall)) return setting;
    return idle ? wall : std::max(wall, setting - slew_in(elapsed));
  }

  const Duration target = goal(wall);
  Duration next = setting - slew_in(elapsed);
  // Ahead of its peers it times out all that they send, so it closes that gap quickly.
  if (const Duration level = level_of_peers(now); setting > level + tolerance_)
    next = idle ? level : std::max(level, setting - elapsed / 2);
  next = std::max(next, target);
  const Duration lead = lead_to_follow(target, now);
  if (lead > setting + far_off && led_at_.load() == Duration::min()) start(now, lead);
  return lead > setting + tolerance_ ? lead : std::max(next, std::min(lead, setting));
}

Duration NodeClock::steer(Duration now, Duration wall, bool leads) {
  if (leads) led_at_ = now;
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock) {
    const bool stepped = abs(wall - setting_.load()) > 1ms;
    return has_started() && (stepped || correction() != Duration{}) ? setting_.load() - wall : Duration{};
  }
  if (!has_started()) start(now, wall);
  // A step within the declared skew is taken as it comes.
  if (correction() == Duration{} && abs(wall - setting_.load()) <= tolerance_) setting_ = wall;
  if (setting_.load() != wall || a_peer_leads_) {
    std::erase_if(peers_, [now](const auto& peer) { return peer.second.heard_at < now - stale; });
    a_peer_leads_ =
        std::ranges::any_of(peers_, [](const auto& peer) { return peer.second.correction > Duration{}; });
    setting_ = next_setting(now, wall);
  }
  if (const Duration ahead = setting_ahead_; ahead > setting_.load() && !peers_.empty()) {
    // What they sent waits here for as long as their lead.
    const Duration since = now - stale - (ahead - setting_.load());
    if (std::ranges::all_of(peers_, [since](const auto& peer) { return peer.second.heard_at < since; }))
      setting_ahead_ = Duration::min();
  }
  steered_at_ = std::max(steered_at_, now);
  return correction_ = setting_.load() - wall;
}

void NodeClock::keep_up_with(Time logged, Duration now) {
  const std::scoped_lock lock{mutex_};
  led_at_ = now;
  if (logged <= now + setting_.load() + tolerance_) return;
  const Duration leap = logged - (now + setting_.load());
  // After a leader whose clock was a little ahead, that one shard waits rather than all that are here leap.
  if ((is_in_company(peers_, now) && leap <= far_off) || (has_peers_ && leap > longest_leap)) return;
  start(now, setting_.load() + leap + 1ns);
  correction_ = correction() + leap + 1ns;
  steered_at_ = now;
}

// A clock that is behind can be put right later, and one that is ahead cannot. So of two, the later one
// waits.
bool NodeClock::is_trusted(Duration leap, Duration waited, Duration now) {
  const std::scoped_lock lock{mutex_};
  // To go on from a log that is a little ahead of its peers would make commands late for twice as long.
  if (-far_off <= leap && leap < -tolerance_) return is_in_company(peers_, now) || waited >= least_wait;
  if (leap <= far_off) return true;
  const Duration wall = setting_.load() - correction();
  auto behind = std::ranges::count_if(still_refused(now, wall), is_behind);
  decltype(behind) others = 0;
  for (const auto& [node, peer] : peers_) {
    if (peer.heard_at >= now - stale)
      ++(peer.wall.value + peer.wall.bound < wall - far_off ? behind : others);
  }
  if (behind + others > 0) return others >= behind;
  return waited >= std::clamp(leap / 100, least_wait, longest_wait) && bears_out_(wall);
}

}  // namespace tw::skew
