#include "shard/recover/standby.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// A follower this few entries behind can take over at once.
constexpr Index ready_within = 64;
/// After a false alarm, in case another follows.
constexpr Duration stay_ready_for = 200ms;
/// An heir that cannot keep up begins again after this long.
constexpr Duration rest_when_behind = 1s;
/// The same, if a step would make this thread's leaders late, or gives another result here.
constexpr Duration rest_when_unfit = 30s;
/// A replay mostly waits for memory, which a run of entries fetches once. So entries gather for this long at
/// most, and only as many as can be replayed in a share of the heir's wait (journal/cold-memory.md).
constexpr Duration longest_gathering = 40ms;
constexpr int runs_in_wait = 4;

}  // namespace

// An heir's takeover needs the third copy's quick answers, and not its replay.
void Standby::on_leader_suspected(Duration now) {
  if (!has_heir() || rebuilder_.next()) ready_until_ = now + stay_ready_for;
}

bool Standby::poll(Duration now, bool is_first_home) {
  is_first_home_ = is_first_home;
  // A leader with no entry yet is still replaying. If that outlasts its term, the next must not start afresh.
  const bool unserved = log_.term_at(log_.last()) < consensus_.term();
  unserved_since_ = unserved ? std::min(unserved_since_, now) : forever;
  if (unserved && !spec_.pinned) on_leader_suspected(now);
  if (now >= suspects_leader_at() && !spec_.pinned) ready_until_ = now + stay_ready_for;
  // Where there is an heir, the leader says when the planned one is to get ready.
  // Otherwise that gets the shard back as soon as it is ready, so it replays unless it has enough to do.
  const bool wants_it_back = is_first_home && !has_heir() && (!hurried_ || spec_.pinned);
  // A replay that began later might start from a round that is past the release.
  const bool watches = rebuilder_.awaits_release() && !spec_.pinned;
  // What it has yet to be sent may say that the code of its last snapshots has been quarantined.
  const bool is_too_early = consensus_.is_catching_up() && !rebuilder_.has_read();
  const bool may_have_to_lead = wants_it_back || now < ready_until_ || consensus_.is_successor();
  keeps_warm_ = consensus_.is_heir() && now >= rests_until_ && !watches && !is_too_early && !may_have_to_lead;
  if (keeps_warm_) {
    review_warmth(now);
    return false;
  }
  if (!watches && (is_too_early || !may_have_to_lead)) {
    rebuilder_.abandon();
    consensus_.set_ready_to_lead(!is_first_home || (has_heir() && !hurried_));
    warm_until_ = Duration::min();
    consensus_.set_cold(true);
    return false;
  }
  const bool more = rebuilder_.replay_through(consensus_.committed());
  const std::optional<Index> next = rebuilder_.next();
  consensus_.set_ready_to_lead((next && *next + ready_within > consensus_.committed()) ||
                               consensus_.is_successor());
  const bool is_behind = more || next <= consensus_.committed();  // It may be waiting for its disk.
  consensus_.set_cold(!next || (is_behind && now >= warm_until_));
  return more;
}

void Standby::review_warmth(Duration now) {
  if (rebuilder_.next() > log_.last()) warm_until_ = std::max(now, gathers_until_) + 2 * heir_wait_;
  const bool cold = now >= warm_until_ || !rebuilder_.next();
  if (cold && rebuilder_.is_overtaken()) rest(now + rest_when_behind);
  consensus_.set_ready_to_lead(!is_first_home_ || !hurried_);
  consensus_.set_cold(cold);
}

void Standby::rest(Duration until) {
  rebuilder_.abandon();
  consensus_.set_cold(true);
  keeps_warm_ = false;
  rests_until_ = until;
}

bool Standby::has_entries_to_replay() const {
  return keeps_warm_ && consensus_.is_heir() && rebuilder_.next() <= log_.last();
}

void Standby::end_run(Duration now) {
  const Duration covered = std::min(now - std::exchange(run_ended_at_, now), longest_gathering);
  const Duration took = std::max(std::exchange(run_took_, {}), 1ns);
  gathers_until_ =
      now + std::min(covered * (heir_wait_ / runs_in_wait).count() / took.count(), longest_gathering);
}

Duration Standby::replays_at(Duration now) const {
  // A leader that has broken its promise may be gone, and the rest of the wait is enough to catch up.
  const Duration overdue_at = heard_leader_at_ + spec_.heartbeat() / 2 + heir_wait_ / runs_in_wait;
  return now < std::min(gathers_until_, overdue_at) ? overdue_at : next_portion_at_;
}

Duration Standby::keep_warm(Clock& clock) {
  const Duration began = clock.monotonic();
  gathers_until_ = Duration::min();
  const bool had_begun = rebuilder_.has_read();
  const Duration busy_before = clock.busy();
  const bool more = rebuilder_.replay_through(log_.last(), portion);
  const Duration now = clock.monotonic();
  if (rebuilder_.differs() ||
      (had_begun && now - began > heir_wait_ && clock.busy() - busy_before > heir_wait_)) {
    rest(now + rest_when_unfit);
    return forever;
  }
  run_took_ += now - began;
  if (rebuilder_.next() > log_.last()) end_run(now);
  review_warmth(now);
  if (!more) return forever;
  // Flat out and at real-time priority, a long replay would starve a small host's network.
  next_portion_at_ = now < warm_until_ ? now : now + (now - began) / 2;
  return next_portion_at_ - now;
}

}  // namespace tw::shard
