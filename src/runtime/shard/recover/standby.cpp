#include "shard/recover/standby.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// A follower this few entries behind can take over at once.
constexpr Index ready_within = 64;
/// After a false alarm, in case another follows.
constexpr Duration stay_ready_for = 200ms;

}  // namespace

void Standby::on_leader_suspected(Duration now) { ready_until_ = now + stay_ready_for; }

bool Standby::poll(Duration now) {
  // A leader with no entry yet is still replaying. If that outlasts its term, the next must not start afresh.
  const bool unserved = log_.term_at(log_.last()) < consensus_.term();
  if ((now >= suspects_leader_at() || unserved) && !spec_.pinned) on_leader_suspected(now);
  // The planned leader gets the shard back as soon as it is ready, so it replays unless it has enough to do.
  const bool wants_it_back = planned_ && (!hurried_ || spec_.pinned);
  // A replay that began later might start from a round that is past the release.
  const bool watches = rebuilder_.awaits_release() && !spec_.pinned;
  // What it has yet to be sent may say that the code of its last snapshots has been quarantined.
  const bool is_too_early = consensus_.is_catching_up() && !rebuilder_.has_read();
  const bool may_have_to_lead = wants_it_back || now < ready_until_ || consensus_.is_heir();
  if (!watches && (is_too_early || !(may_have_to_lead || rebuilder_.wants_trial()))) {
    rebuilder_.abandon();
    consensus_.set_ready_to_lead(!planned_);
    consensus_.set_cold(true);
    return false;
  }
  const bool more = rebuilder_.replay_through(consensus_.committed()) ||
                    (!consensus_.is_catching_up() && consensus_.leader() && rebuilder_.try_own_code());
  const std::optional<Index> next = rebuilder_.next();
  consensus_.set_ready_to_lead((next && *next + ready_within > consensus_.committed()) ||
                               consensus_.is_heir());
  consensus_.set_cold(!next || more);
  return more;
}

}  // namespace tw::shard
