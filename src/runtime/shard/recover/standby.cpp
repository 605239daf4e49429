#include "shard/recover/standby.hpp"

#include "order/overdue.hpp"

#include "shard/scheduler.hpp"

namespace tw::shard {

void Standby::on_leader_suspected(Duration now) { ready_until_ = now + patience(); }

Duration Standby::wake_at(Duration now) const {
  if (rests_until_ > now) return rests_until_;
  return heard_leader_at_ + patience() > now ? heard_leader_at_ + patience() : forever;
}

bool Standby::is_wanted(Duration now) {
  if (std::exchange(term_, consensus_.term()) != consensus_.term()) term_began_ = now;
  // A leader with no entry yet is still replaying. If that outlasts its term, the next must not start afresh.
  const bool unserved = log_.term_at(log_.last()) < consensus_.term();
  if ((now >= heard_leader_at_ + patience() || unserved) && !spec_.pinned) on_leader_suspected(now);
  if (consensus_.heir()) return consensus_.is_heir();
  // A takeover that is going well needs this copy's answers, and not its replay.
  return now < ready_until_ && (rebuilder_.next() || now >= term_began_ + patience());
}

bool Standby::poll(Duration now, const Quantum& quantum) {
  if (!is_wanted(now)) {
    rebuilder_.abandon();
    consensus_.set_ready_to_lead(warm_ = false);
    return false;
  }
  if (now < rests_until_) return false;
  // An entry that is not committed can be replaced only if another copy leads next. Then it starts afresh.
  const bool more =
      rebuilder_.replay_through(consensus_.is_heir() ? log_.last() : consensus_.committed(), quantum);
  consensus_.set_ready_to_lead(is_warm(now));
  // A bound leader that makes progress has no deadline left to save, and the next would begin again.
  if (std::exchange(seen_, log_.last()) != log_.last() && rebuilder_.is_bound())
    consensus_.be_patient(order::Overdue::after);
  // Replaying flat out at real-time priority would starve a small host's network, and make this node late.
  if (more && !warm_ && consensus_.is_heir()) rests_until_ = now + 2 * Scheduler::quantum;
  return more;
}

// Entries keep coming, so a replay that keeps up is seldom at the log's end. It gets to where that just was.
bool Standby::is_warm(Duration now) {
  const std::optional<Index> next = rebuilder_.next();
  if (!next || rebuilder_.differs()) return warm_ = false;
  if (*next > log_.last()) {
    goal_.reset();
    return warm_ = true;
  }
  if (goal_) {
    const bool in_time = now - goal_->set_at <= patience();
    if (*next <= goal_->index) return warm_ = warm_ && in_time;
    warm_ = in_time;
  }
  goal_ = {log_.last(), now};
  return warm_;
}

}  // namespace tw::shard
