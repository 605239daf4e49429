#include "replication/leadership.hpp"

#include <fmt/core.h>

namespace tw::replication {
namespace {

// In election timeouts.
constexpr int cut_off_after = 2;
constexpr int greatest_current_lag = 4;
constexpr int healthy_before_handback = 10;
constexpr int rest_after_failed_handover = 4;

/// Half of the time that a node gives its shards to retire.
constexpr Duration longest_warm_up = std::chrono::seconds{1};

/// A new heir begins with a long replay. Until the backlog of a takeover is gone, commits cannot wait for
/// that.
constexpr Duration settling_time = std::chrono::milliseconds{100};
/// One stall makes up to two lapses.
constexpr int lapses_of_a_limp = 4;

/// A leader whose disk stands still commits on the other two, until it holds this much in memory.
constexpr std::size_t max_leader_unsynced_bytes = 64 * mebibyte;

}  // namespace

Leadership::Leadership(Local& local)
    : local_(local), own_goal_set_at_(local.now()), name_heir_at_(local.now() + settling_time) {
  for (const CopyId peer : local.peers()) {
    followers_.push_back({.id = peer,
                          .feeder = {local, peer, from_leader},
                          .goal = local.log().last(),
                          .goal_set_at = local.now(),
                          .unfit_at = local.now(),
                          .supported_at = local.now()});
  }
}

Leadership::Follower& Leadership::follower(CopyId copy) {
  return *std::ranges::find(followers_, copy, &Follower::id);
}

void Leadership::on_ack(CopyId from, const Ack& ack) {
  Follower& peer = follower(from);
  if (!peer.feeder.on_ack(ack)) return;
  peer.latest = ack;
  if (!ack.counts) return;
  on_support(from);
  peer.counted = std::max(peer.counted, ack.synced);
  if (peer.counted >= peer.goal) {
    peer.goal = local_.log().last();
    peer.caught_up_at = peer.counted == peer.goal ? local_.now() : peer.goal_set_at;
    peer.goal_set_at = local_.now();
  }
  advance_commit();
}

void Leadership::on_restarted(CopyId copy) {
  Follower& peer = follower(copy);
  peer.feeder.start_over();
  peer.latest = {};
  peer.counted = 0;
  peer.has_restarted = true;
  peer.caught_up_at = long_ago;
  vacating_.on_restarted(copy);
}

void Leadership::suspect(CopyId copy) { follower(copy).feeder.suspect(); }

void Leadership::advance_commit() {
  boost::container::static_vector<Index, max_copies> synced{local_.log().synced()};
  for (const Follower& peer : followers_) synced.push_back(peer.counted);
  const Index on_a_majority = reached_by(local_.settings().supporters() + 1, synced);
  // An entry of an earlier term can still be overwritten while it is on a majority of the disks.
  if (on_a_majority > local_.committed() && local_.log().term_at(on_a_majority) == local_.term())
    local_.commit(on_a_majority);
}

bool Leadership::awaits_own_sync() const {
  const auto is_ahead = [this](const Follower& peer) { return peer.counted > local_.committed(); };
  return !local_.has_room() ||
         std::cmp_greater_equal(std::ranges::count_if(followers_, is_ahead), local_.settings().supporters());
}

Feeder::Pacing Leadership::pacing_for(const Follower& peer, bool hurried) const {
  std::uint32_t stand_ins = 0;
  std::uint32_t ahead = 0;
  for (const Follower& other : followers_) {
    if (other.id == peer.id || !current(other)) continue;
    ++stand_ins;
    ahead += other.id < peer.id ? 1 : 0;
  }
  if (stand_ins < local_.settings().supporters()) return Feeder::Pacing::never;
  const bool is_extra = !current(peer) || ahead >= local_.settings().supporters();
  return hurried && is_extra && !handover_ ? Feeder::Pacing::always : Feeder::Pacing::once_behind;
}

Duration Leadership::supported_at() const {
  boost::container::static_vector<Duration, max_copies> times;
  for (const Follower& peer : followers_) times.push_back(peer.supported_at);
  return reached_by(local_.settings().supporters(), times);
}

Duration Leadership::cut_off_at() const {
  return supported_at() + cut_off_after * local_.settings().election_timeout + local_.forbearance();
}

void Leadership::poll(bool retiring, bool hurried, Lapses own_lapses, HandbackDelays delays) {
  delays_ = delays;
  own_lapses_ = own_lapses;
  if (local_.settings().has_heir() && local_.has_come(name_heir_at_)) name_heir();
  local_.wake_at(cut_off_at());
  advance_commit();
  if (local_.log().synced() >= own_goal_) {
    own_goal_ = local_.log().last();
    own_caught_up_at_ = local_.log().synced() == own_goal_ ? local_.now() : own_goal_set_at_;
    own_goal_set_at_ = local_.now();
  }
  for (Follower& peer : followers_) peer.feeder.poll(pacing_for(peer, hurried));
  vacating_.poll(partners());
  if (!local_.settings().pinned) hand_over(retiring);
}

Vacating::Partners Leadership::partners() const {
  Vacating::Partners all;
  for (const Follower& peer : followers_) {
    if (current(peer)) all.push_back({peer.id, peer.counted});
  }
  return all;
}

bool Leadership::current(const Follower& follower) const {
  return follower.latest.counts && follower.feeder.responsive() &&
         local_.now() - follower.caught_up_at < greatest_current_lag * local_.settings().election_timeout;
}

bool Leadership::overloaded() const { return local_.unsynced_bytes() >= max_leader_unsynced_bytes; }

// An overloaded leader is doing no work, so even a slow start elsewhere is better.
bool Leadership::is_fit_to_lead(const Follower& peer) const {
  return current(peer) && peer.latest.can_lead && (peer.latest.ready || overloaded());
}

// Where every host is late, none is worse than the others.
Lapses Leadership::lapses_beside(const Follower& peer) const {
  Lapses most = own_lapses_;
  for (const Follower& other : followers_) {
    if (&other == &peer || !current(other)) continue;
    most = {std::max(most.recent, other.latest.lapses.recent), std::max(most.all, other.latest.lapses.all)};
  }
  return most;
}

bool Leadership::limps(const Follower& peer) const {
  return peer.latest.lapses.all >= lapses_of_a_limp + 2 * lapses_beside(peer).all;
}

bool Leadership::is_punctual_now(const Follower& peer) const {
  return peer.latest.lapses.recent <= 2 * lapses_beside(peer).recent;
}

bool Leadership::has_warm_heir() const {
  return heir_ != nullptr && current(*heir_) && heir_->latest.can_lead && !heir_->latest.cold;
}

// Each change costs a replay, so an heir keeps its place through a stall, and unless the other is better.
void Leadership::name_heir() {
  const auto merit = [this](const Follower& peer) {
    return std::tuple{current(peer) && peer.latest.can_lead, is_punctual_now(peer) || !limps(peer),
                      !peer.latest.has_guest, !limps(peer), !peer.latest.cold};
  };
  for (const Follower& peer : followers_) {
    if (!peer.latest.may_lead) continue;
    if (heir_ == nullptr ? current(peer) : merit(peer) > merit(*heir_)) heir_ = &peer;
  }
  const Heir otherwise = has_warm_heir() ? Heir::other_follower : Heir::nobody;
  for (Follower& peer : followers_) peer.feeder.set_heir(&peer == heir_ ? Heir::receiver : otherwise);
}

bool Leadership::is_due_its_shard(const Follower& peer) const {
  const Duration proven =
      healthy_before_handback * local_.usual_election_timeout() +
      std::max(delays_.always, peer.has_restarted ? Duration{} : delays_.unless_restarted);
  return local_.settings().is_meant_to_lead(peer.id, local_.places()[peer.id].holder) &&
         local_.now() - peer.unfit_at >= proven && is_punctual_now(peer) && !limps(peer);
}

const Leadership::Follower* Leadership::successor(bool retiring) const {
  if (retiring && has_warm_heir() && is_fit_to_lead(*heir_)) return heir_;
  for (const Follower& peer : followers_) {
    if (!is_fit_to_lead(peer)) continue;
    const bool disk_trouble = !local_.has_room() && peer.counted > local_.log().synced();
    if (is_due_its_shard(peer) || retiring || disk_trouble) return &peer;
  }
  return nullptr;
}

void Leadership::name_successor(const Follower* next) {
  for (Follower& peer : followers_) peer.feeder.set_successor(&peer == next);
  if (next != nullptr) warm_by_ = std::min(warm_by_, local_.now() + longest_warm_up);
}

// The shard stands still from now until its whole log is on the successor's disk, so nothing is paced.
void Leadership::begin_handover(CopyId to) {
  local_.settings().before_handover();
  handover_ = {to, local_.now() + local_.usual_election_timeout()};
  for (Follower& peer : followers_) peer.feeder.poll(Feeder::Pacing::never);
}

void Leadership::hand_over(bool retiring) {
  for (Follower& peer : followers_) {
    if (!is_fit_to_lead(peer)) peer.unfit_at = local_.now();
  }
  const Follower* const next = handover_ ? &follower(handover_->to) : successor(retiring);
  const bool can_wait = (retiring || local_.settings().has_heir()) && local_.has_room();
  const Follower* const warming = can_wait ? next : nullptr;
  if (!retiring && warming == nullptr) warm_by_ = forever;
  name_successor(warming);
  const Duration warm_at = warming != nullptr && warming->latest.cold ? warm_by_ : long_ago;
  local_.wake_at(warm_at);
  if (!handover_ && next != nullptr && local_.has_come(std::max(warm_at, next_handover_at_)))
    begin_handover(next->id);
  if (handover_) continue_handover();
}

void Leadership::continue_handover() {
  const Settings& settings = local_.settings();
  Follower& peer = follower(handover_->to);
  local_.wake_at(handover_->give_up_at);
  if (local_.has_come(handover_->give_up_at)) {
    handover_.reset();
    peer.unfit_at = local_.now();
    next_handover_at_ = local_.now() + rest_after_failed_handover * settings.election_timeout;
    return;
  }
  // Waiting for the commit lets the owner release all its work before it loses the lead.
  const Position end = end_of(local_.log());
  const bool drained =
      peer.counted == end.index && (local_.committed() == end.index || end.term < local_.term());
  const Duration ask_at = drained ? handover_->asked_at + settings.heartbeat : forever;
  if (!local_.has_come(ask_at)) return local_.wake_at(ask_at);
  peer.feeder.send_heartbeat(true);
  handover_->asked_at = local_.now();
}

bool Leadership::accepts_proposals() const { return !handover_ && !overloaded(); }

std::optional<std::uint64_t> Leadership::followers_free_bytes() const {
  boost::container::static_vector<std::uint64_t, max_copies> free;
  for (const Follower& peer : followers_) {
    if (peer.latest.counts && peer.feeder.responsive()) free.push_back(peer.latest.free_bytes);
  }
  if (free.empty()) return std::nullopt;
  return reached_by(std::min<std::size_t>(local_.settings().supporters(), free.size()), free);
}

Status Leadership::status() const {
  // The followers can commit without this disk, but then neither of them can be spared.
  const bool keeps_up =
      local_.now() - own_caught_up_at_ < greatest_current_lag * local_.settings().election_timeout;
  Status status{Role::leader, keeps_up ? 1U : 0U, {}};
  if (!keeps_up) status.behind.push_back(local_.settings().self);
  for (const Follower& peer : followers_) {
    if (current(peer)) {
      ++status.current_copies;
      status.has_current_follower |= peer.latest.may_lead;
    } else {
      status.behind.push_back(peer.id);
    }
  }
  if (has_warm_heir()) status.heir = heir_->id;
  status.absences = vacating_.absences(partners());
  if (handover_) {
    status.detail = fmt::format("handing over to {}", local_.name_of(handover_->to));
  } else if (!local_.has_room() || !keeps_up) {
    status.detail = local_.log().disk_full() ? "its disk is full" : "its disk is far behind";
  }
  return status;
}

}  // namespace tw::replication
