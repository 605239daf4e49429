#include "skew/clock_watch.hpp"

#include <algorithm>

namespace tw::skew {
namespace {

using namespace std::chrono_literals;
using std::chrono::abs;

constexpr Duration beacon_period = 50ms;
/// A wall clock that moves less than this against the steady clock has not stepped. Bounds allow for it.
constexpr Duration least_step = 50us;
/// The cluster time runs steadily until it is this far from the median clock.
constexpr Duration timeline_slack = 1ms;
/// Each change of the shift is logged and resets every deadline, so small ones are not made.
constexpr Duration least_reshift = 200us;
/// Longer than a worker's slice of work.
constexpr Duration least_stall = 2ms;
/// A stall stays the worst for this many times its length.
constexpr int stall_memory = 10;

/// Added to the number of a worker that hears no other node, so that any on its node that does is preferred.
constexpr std::uint32_t last_resort = 1U << 12U;

/// As much of the offset as is certain.
Duration at_least(history::Offset offset) {
  return offset.value - std::clamp(offset.value, -offset.bound, offset.bound);
}

}  // namespace

ClockWatch::ClockWatch(WorkerAddress self, Duration steady, Time local)
    : self_(self),
      candidate_{self.node, self.worker + last_resort},
      now_(steady),
      setting_(local - steady),
      reviewed_at_(steady),
      reviewed_setting_(setting_),
      reviewed_wall_(setting_),
      timeline_{candidate_, setting_} {}

void ClockWatch::set_time(Duration steady) {
  now_ = steady;
  const Duration expected = std::exchange(attentive_until_, steady);
  if (steady < later_by(expected, least_stall)) return;
  last_stall_ = {expected, steady};
  ++stalls_;
  if (last_stall_.length() > worst_stall_.length() ||
      (steady - worst_stall_.until) / stall_memory > worst_stall_.length()) {
    worst_stall_ = last_stall_;
  }
}

const PeerClock& ClockWatch::hear(WorkerAddress from, const Beacon& beacon) {
  Peer& peer = peers_[from];
  // One that has just started cannot tell the age of our messages until it has heard of our clock.
  if (!beacon.least_lead) peer.tell_at = Duration::min();
  peer.clock.hear(beacon, now_);
  return peer.clock;
}

std::optional<Beacon> ClockWatch::beacon_for(WorkerAddress to) {
  if (to == self_) return std::nullopt;
  Peer& peer = peers_[to];
  const std::optional<Duration> least_lead = peer.clock.least_lead(now_);
  if (now_ < peer.tell_at && abs(setting_ - peer.told_setting) < least_step / 2 &&
      abs(correction_ - peer.told_correction) < least_step / 2 && peer.told_lead == least_lead.has_value()) {
    return std::nullopt;
  }
  peer.tell_at = now_ + beacon_period;
  peer.told_setting = setting_;
  peer.told_correction = correction_;
  peer.told_lead = least_lead.has_value();
  return Beacon{now_, setting_, least_lead, timeline(), correction_};
}

history::Offset ClockWatch::lead_of(WorkerAddress address, const Peer& peer) const {
  const bool same_host = address.node == self_.node && peer.clock.least_lead(now_);
  return same_host ? history::Offset{{}, {}} : peer.clock.lead(now_);
}

history::Offset ClockWatch::offset_to(WorkerAddress peer) const {
  if (peer.node == self_.node) return {{}, {}};
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return {};
  const PeerClock& clock = found->second.clock;
  const history::Offset lead = clock.lead(now_);
  if (lead.bound == forever) return {};
  const Duration slewed =
      clock.latest().correction > Duration{} ? slew_in(now_ - clock.heard_at()) : Duration{};
  return {lead.value + clock.latest().setting - setting_, lead.bound + least_step + slewed};
}

ClockWatch::Survey ClockWatch::measure() {
  Survey survey;
  sightings_.clear();
  for (const auto& [address, peer] : peers_) {
    const history::Offset offset = offset_to(address);
    if (address.node == self_.node || offset.bound == forever || now_ - peer.clock.heard_at() > stale)
      continue;
    const Duration correction = peer.clock.latest().correction;
    const history::Offset apart{offset.value - correction + correction_,
                                peer.clock.lead(now_).bound + least_step};
    sightings_.push_back(
        {address.node, {wall() + apart.value, apart.bound}, correction, peer.clock.heard_at()});
    if (offset.bound >= survey.times[address.node].bound) continue;
    survey.times[address.node] = offset;
    survey.walls[address.node] = apart;
  }
  return survey;
}

std::vector<Alarm> ClockWatch::review() {
  if (now_ < reviewed_at_ + beacon_period && abs(setting_ - reviewed_setting_) < least_reshift &&
      abs(wall() - reviewed_wall_) < least_reshift)
    return {};
  auto [offsets, walls] = measure();
  judge_own_clock(walls);
  for (const auto& [node, offset] : dissent_.peers) walls[node] = offset;
  reviewed_wall_ = wall();
  reviewed_at_ = now_;
  reviewed_setting_ = setting_;
  candidate_.worker = self_.worker + (offsets.empty() ? last_resort : 0);
  follow_best_timeline();
  if (timeline_.keeper == candidate_) keep_timeline(offsets);

  const bool trusted = timeline_.bound <= 2 * max_skew_;
  const Duration shift = trusted ? std::clamp(setting_ - timeline_.base, -max_skew_, max_skew_) : Duration{};
  if (abs(shift - shift_) >= least_reshift) shift_ = abs(shift) < least_reshift ? Duration{} : shift;
  return update_alarms(walls);
}

bool ClockWatch::is_self(WorkerAddress keeper) const {
  return keeper.node == self_.node && keeper.worker % last_resort == self_.worker;
}

void ClockWatch::follow_best_timeline() {
  // A worker that becomes the keeper goes on from the cluster time that it knew.
  timeline_ = {candidate_, timeline_.base};
  for (const auto& [address, peer] : peers_) {
    const history::Offset lead = lead_of(address, peer);
    if (lead.bound == forever) continue;
    const Beacon& beacon = peer.clock.latest();
    const Timeline& told = beacon.timeline;
    const Duration held = std::max(now_ + lead.value - beacon.steady, Duration{});
    const Timeline offered{told.keeper, told.base + lead.value, told.bound + lead.bound + drift_in(held),
                           told.age + held};
    if (offered.age > stale || is_self(offered.keeper)) continue;
    if (std::tie(offered.keeper, offered.bound) < std::tie(timeline_.keeper, timeline_.bound))
      timeline_ = offered;
  }
}

void ClockWatch::keep_timeline(const Offsets& offsets) {
  const Duration own = setting_ - timeline_.base;
  std::vector<Duration> clocks{own};
  for (const auto& [node, offset] : offsets) clocks.push_back(at_least({own + offset.value, offset.bound}));
  std::ranges::sort(clocks);
  // Between two middle clocks any time will do, so one host of two cannot drag the cluster time along.
  const Duration median = std::clamp(Duration{}, clocks[(clocks.size() - 1) / 2], clocks[clocks.size() / 2]);
  if (offsets.empty() || abs(median) > std::max(max_skew_, timeline_slack)) {
    timeline_.base += median;
  } else if (abs(median) > timeline_slack) {
    // The median moves whenever a peer comes or goes. Others hear of a jump one by one, so this slews.
    const Duration slew = correction_ > Duration{} ? slew_in(beacon_period) : drift_in(beacon_period) / 2;
    timeline_.base += median > Duration{} ? slew : -slew;
  }
}

void ClockWatch::judge_own_clock(const Offsets& offsets) {
  const auto distant = static_cast<std::size_t>(std::ranges::count_if(
      offsets, [this](const auto& peer) { return abs(at_least(peer.second)) > far_off + max_skew_; }));
  // With one peer there is no majority. Then the host whose clock jumped is taken to be wrong.
  const bool suspect = far_off_ || offsets.size() > 1 || abs(wall() - reviewed_wall_) > far_off;
  if (!offsets.empty()) far_off_ = suspect && 2 * distant > offsets.size();
}

std::vector<Alarm> ClockWatch::update_alarms(const Offsets& offsets) {
  std::vector<Alarm> changes;
  for (const auto& [node, offset] : offsets) {
    if (abs(at_least(offset)) > max_skew_) {
      if (alarms_.insert_or_assign(node, offset).second) changes.push_back({{node, offset}, true});
    } else if (abs(offset.value) <= max_skew_ && alarms_.erase(node) > 0) {
      changes.push_back({{node, offset}, false});
    }
  }
  std::erase_if(alarms_, [&](const auto& alarm) { return !far_off_ && !offsets.contains(alarm.first); });
  return changes;
}

Timeline ClockWatch::timeline() const {
  if (timeline_.keeper == candidate_) return timeline_;
  const Duration held = now_ - reviewed_at_;
  return {timeline_.keeper, timeline_.base, timeline_.bound + drift_in(held), timeline_.age + held};
}

history::Bearing ClockWatch::bearing() const {
  // It keeps a cluster time that nobody else shares.
  if (dissent_.outvoted) return {};
  const Timeline now = timeline();
  return {now.keeper.node, {now.base - setting_, now.bound + least_step}, shift_};
}

std::vector<PeerOffset> ClockWatch::alarms() const {
  std::vector<PeerOffset> all;
  all.reserve(alarms_.size());
  for (const auto& [node, offset] : alarms_) all.push_back({node, offset});
  return all;
}

std::vector<WorkerAddress> ClockWatch::peers() const {
  std::vector<WorkerAddress> all;
  all.reserve(peers_.size());
  for (const auto& [address, peer] : peers_) all.push_back(address);
  return all;
}

}  // namespace tw::skew
