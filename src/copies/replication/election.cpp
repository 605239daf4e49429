#include "replication/election.hpp"

namespace tw::replication {
namespace {

/// How many election timeouts the others leave copy 0 to win the first election.
constexpr int head_start = 10;

}  // namespace

// Copies take turns in order, leaving out the one that they are replacing, so that votes seldom split.
int Election::rank() const {
  const CopyId self = local_.settings().self;
  if (word_.heir != none) return word_.heir == self ? 0 : 1;
  return static_cast<int>(self) - (backed_ && *backed_ < self ? 1 : 0);
}

void Election::hold_back() {
  const Settings& settings = local_.settings();
  canvass_at_ = local_.now() + settings.election_timeout + rank() * settings.heartbeat;
}

void Election::join() {
  if (leader_) return;
  if (local_.settings().self == 0) {
    canvass_at_ = local_.now();
    return;
  }
  hold_back();
  if (local_.term() == 0) canvass_at_ += head_start * local_.settings().election_timeout;
}

void Election::back(CopyId copy) {
  backed_ = copy;
  // A little short of the timeout, since the copy that times out first may have heard the leader earlier.
  loyal_until_ = local_.now() + local_.settings().election_timeout - local_.settings().heartbeat;
  hold_back();
}

void Election::follow(CopyId leader, Word word) {
  leader_ = leader;
  word_ = word;
  witness_.reset();
  withdraw();
  back(leader);
}

void Election::lose(CopyId copy) {
  if (candidacy_ && candidacy_->supporter.value_or(copy) == copy) candidacy_ = {local_.new_nonce()};
  if (leader_ != copy) return;
  leader_.reset();
  cause_ = Cause::leader_lost;
  loyal_until_ = patient_until_ = long_ago;
  canvass_at_ = local_.now() + rank() * local_.settings().heartbeat / 2;
}

void Election::reset() {
  leader_.reset();
  word_ = {};
  witness_.reset();
  canvass_.reset();
  owed_.reset();
  withdraw();
}

void Election::withdraw() { candidacy_.reset(); }

void Election::stand_again() {
  if (candidacy_ || !witness_) return;
  candidacy_ = {local_.new_nonce()};
  local_.step_again();
}

Duration Election::allowance() const {
  // A leader that stalls again and again, each time for just too short a while, would otherwise never go.
  const Duration usual = local_.settings().allowance / (leader_ && local_.limps(*leader_) ? 2 : 1);
  // Nothing moves from when the leader is fenced until this disk has synced, so that is worth as long a wait.
  return std::max(usual * local_.backoff(), local_.sync_time());
}

bool Election::leader_is_late(Duration by) {
  return local_.due(patient_until_) &&
         (!leader_ || local_.due(std::max(word_.answered_until + by, local_.alert_from())));
}

void Election::on_request(CopyId from, const VoteRequest& request) {
  if (request.trial) {
    reply(from, request.nonce, grant_trial(from, request));
    return;
  }
  const CopyId voted_for = local_.log().ballot().voted_for;
  if (request.term < local_.term() || request.end < end_of(local_.log()) ||
      (voted_for != none && voted_for != from)) {
    reply(from, request.nonce, false);
    return;
  }
  const bool first = voted_for == none;
  if (first) local_.save_vote(request.term, from);
  owed_ = {from, request.nonce, first || (owed_ && owed_->first)};
}

bool Election::grant_trial(CopyId from, const VoteRequest& request) {
  if (request.term <= local_.term()) return false;
  const bool resigned = leader_ == from;
  if (resigned) lose(from);
  if (local_.now() < patient_until_) return false;
  // The heir has waited for a word as well, which this copy was not promised.
  if (is_heir(from) && leader_is_late(allowance()) && !local_.log().disk_full()) return true;
  if (local_.now() < loyal_until_ && backed_ != from) return false;

  const Position end = end_of(local_.log());
  if (request.end < end) {
    canvass_at_ = std::min(canvass_at_, local_.now());  // The asker needs a leader, and this log is better.
    return false;
  }
  if (!local_.log().settled() || local_.log().disk_full()) return false;
  if (canvass_ && request.end == end && local_.settings().self < from) return false;

  // Giving way every time would let a copy that can send but not hear stall all the others.
  const Duration timeout = local_.settings().election_timeout;
  if (!resigned && local_.now() - gave_way_at_ > 3 * timeout) {
    gave_way_at_ = local_.now();
    canvass_.reset();
    canvass_at_ = std::max(canvass_at_, local_.now() + local_.settings().heartbeat);
  }
  return true;
}

void Election::on_reply(CopyId from, const VoteReply& reply) {
  if (!reply.granted) return;
  if (canvass_ && canvass_->nonce == reply.nonce) canvass_->supporter = from;
  if (!candidacy_ || candidacy_->nonce != reply.nonce) return;
  candidacy_->supporter = from;
  voter_was_whole_ = reply.whole;
  voter_ = {from, reply.end};
}

void Election::stand(Cause cause) {
  reset();
  cause_ = cause;
  local_.save_vote(local_.term() + 1, local_.settings().self);
  candidacy_ = {local_.new_nonce()};
  back(local_.settings().self);
  canvass_at_ += local_.random_wait(local_.settings().heartbeat);
}

void Election::canvass(bool eligible, bool ready) {
  const Settings& settings = local_.settings();
  const bool timed_out = local_.due(std::max(canvass_at_, patient_until_));
  if (timed_out) {
    if (leader_) cause_ = Cause::leader_silent;
    leader_.reset();
    witness_.reset();
  }
  // A ballot is synced after the entries before it, so those go to the disk while there is still time.
  if (settings.has_heir() && leader_ && leader_is_late(word_.next_within + settings.allowance / 4))
    local_.write_gathered();
  // An heir that is itself late by habit would do no better.
  const Duration grace = std::max(allowance(), 2 * local_.lateness(settings.self).delay());
  const bool accuses = ready && is_heir(settings.self) && leader_is_late(word_.next_within + grace);
  // Nor would one that is as far from the third copy as it is from the leader.
  const bool unanswered = canvass_ && leader_ && local_.now() - canvass_->began > settings.allowance;
  const bool wanted = eligible && (timed_out || accuses);
  if (!wanted || unanswered) canvass_.reset();
  if (wanted && !canvass_ && local_.log().settled()) canvass_ = {local_.new_nonce(), local_.now()};
  if (!canvass_ || !canvass_->supporter || !holds_all_needed(local_.log())) return;

  const std::optional<CopyId> witness = is_heir(settings.self) ? canvass_->supporter : std::nullopt;
  if (leader_) local_.note_lateness(*leader_, local_.now() - word_.answered_until - word_.next_within);
  stand(leader_ ? Cause::leader_late : cause_);
  witness_ = witness;
}

bool Election::poll(bool eligible, bool ready) {
  const storage::Log& log = local_.log();
  if (owed_ && log.settled()) {
    reply(owed_->to, owed_->nonce, true);
    if (owed_->first && !leader_) back(owed_->to);
    owed_.reset();
  }
  if (candidacy_ && candidacy_->supporter && log.settled()) {
    reset();
    return true;
  }

  canvass(eligible, ready);
  // The request does not wait for the ballot, so that the candidate's sync and the voter's overlap.
  if (candidacy_) ask(*candidacy_, false);
  if (canvass_) ask(*canvass_, true);
  return false;
}

void Election::ask(Campaign& campaign, bool trial) {
  const Settings& settings = local_.settings();
  const bool hurries = is_heir(settings.self) || witness_;
  const Duration interval = std::min(settings.heartbeat / 2, hurries ? settings.allowance / 4 : forever);
  if (!local_.due(campaign.asked_at + interval)) return;
  const VoteRequest request{local_.term() + (trial ? 1 : 0), trial, campaign.nonce, end_of(local_.log())};
  for (const CopyId peer : local_.peers()) local_.send(peer, request);
  campaign.asked_at = local_.now();
  local_.due(campaign.asked_at + interval);
}

void Election::reply(CopyId to, Nonce nonce, bool granted) {
  local_.send(to, VoteReply{local_.term(), nonce, granted, end_of(local_.log()), local_.whole()});
}

}  // namespace tw::replication
