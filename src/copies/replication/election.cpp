#include "replication/election.hpp"

namespace tw::replication {
namespace {

/// How many election timeouts the others leave copy 0 to win the first election.
constexpr int head_start = 10;

}  // namespace

// Copies take turns in order, leaving out the one that they are replacing, so that votes seldom split.
int Election::rank() const {
  const CopyId self = local_.settings().self;
  return static_cast<int>(self) - (backed_ && *backed_ < self ? 1 : 0);
}

void Election::hold_back() {
  const Settings& settings = local_.settings();
  canvass_.reset();
  canvass_at_ = local_.now() + settings.election_timeout + rank() * settings.heartbeat + local_.forbearance();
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
  backed_until_ = local_.now() + local_.settings().election_timeout - local_.settings().heartbeat;
  hold_back();
}

void Election::follow(CopyId leader) {
  leader_ = leader;
  withdraw();
  back(leader);
  cause_ = TakeoverCause::leader_silent;
}

void Election::follow(CopyId leader, const Append& append) {
  follow(leader);
  heir_ = append.heir;
  lookout_.on_append(append);
}

void Election::excuse(CopyId leader) {
  follow(leader);
  lookout_.stop();
}

void Election::lose(CopyId copy) {
  // Its vote may be on its way.
  if (candidacy_ && !make_a_majority(candidacy_->supporters.reset(copy)))
    candidacy_ = {local_.new_nonce(), candidacy_->supporters};
  if (leader_ != copy) return;
  leader_.reset();
  backed_until_ = suspended_until_ = long_ago;
  cause_ = TakeoverCause::leader_lost;
  lookout_.lose();
  canvass_at_ = local_.now() + rank() * local_.settings().heartbeat / 2;
  if (heir_ != Heir::nobody) canvass_at_ += local_.settings().tolerance;
}

void Election::reset() {
  leader_.reset();
  canvass_.reset();
  owed_.reset();
  heir_ = Heir::nobody;
  accusation_.reset();
  lookout_.stop();
  withdraw();
}

void Election::withdraw() {
  candidacy_.reset();
  seconders_.reset();
}

void Election::set_fetching(bool fetching) {
  if (fetching) {
    candidacy_.reset();
  } else if (seconders_.any() && !candidacy_) {
    candidacy_ = {local_.new_nonce()};
    ask(*candidacy_, false);
  }
}

void Election::on_request(CopyId from, const VoteRequest& request, bool began_term) {
  if (request.pre_vote) return on_pre_vote_request(from, request);
  if (request.cause == TakeoverCause::leader_late && request.term == local_.term())
    lookout_.count_takeover(request.term);
  const CopyId voted_for = local_.log().ballot().voted_for;
  if (request.term < local_.term() || request.end < end_of(local_.log()) ||
      (voted_for != none && voted_for != from)) {
    reply(from, request.nonce, false);
    return;
  }
  const bool first = began_term || voted_for == none;
  if (voted_for == none) local_.save_vote(request.term, from);
  owed_ = {from, request.nonce, first || (owed_ && owed_->first)};
}

void Election::on_pre_vote_request(CopyId from, const VoteRequest& request) {
  if (request.term <= local_.term()) return reply(from, request.nonce, false);
  if (request.as_heir) return reply(from, request.nonce, seconds(request));
  const bool has_resigned = leader_ == from;
  if (has_resigned) lose(from);
  if (!is_open_to(from)) return reply(from, request.nonce, false);

  // The asker needs a leader, and this log is better.
  if (request.end < end_of(local_.log())) canvass_at_ = std::min(canvass_at_, local_.now());
  const bool granted = would_vote_for(from, request.end);
  if (granted && !has_resigned) postpone_canvass();
  reply(from, request.nonce, granted);
}

bool Election::seconds(const VoteRequest& request) const {
  // The heir could commit nothing until this copy had caught up.
  constexpr Index most_entries_behind = 64;
  return local_.has_come(suspended_until_) && local_.has_room() && !candidacy_ &&
         request.end.index <= local_.log().last() + most_entries_behind && (!leader_ || lookout_.doubts());
}

bool Election::is_open_to(CopyId candidate) const {
  return local_.has_come(suspended_until_) && (backed_ == candidate || local_.has_come(backed_until_));
}

bool Election::would_vote_for(CopyId candidate, Position its_end) const {
  const Position end = end_of(local_.log());
  if (its_end < end || !local_.log().settled() || local_.log().disk_full()) return false;
  const bool goes_first = canvass_ && can_stand_ && its_end == end && local_.settings().self < candidate;
  return !goes_first;
}

// Doing so every time would let a copy that can send but not hear stall all the others.
void Election::postpone_canvass() {
  if (local_.now() - postponed_at_ <= 3 * local_.settings().election_timeout) return;
  postponed_at_ = local_.now();
  canvass_.reset();
  canvass_at_ = std::max(canvass_at_, local_.now() + local_.settings().heartbeat);
}

void Election::on_reply(CopyId from, const VoteReply& reply) {
  if (accusation_ && accusation_->nonce == reply.nonce) {
    // An heir that is as far from the third copy as from the leader would be late too.
    const Duration tolerance = local_.settings().tolerance;
    if (reply.granted && local_.now() - accusation_->asked_at <= tolerance) accusation_->supporters.set(from);
    if (make_a_majority(accusation_->answered.set(from))) accuse_at_ = accusation_->asked_at + tolerance / 4;
  }
  if (canvass_ && reply.offers_log && reply.end > end_of(local_.log())) canvass_->is_offered_a_log = true;
  if (!reply.granted) return;
  if (canvass_ && canvass_->nonce == reply.nonce) canvass_->supporters.set(from);
  if (!candidacy_ || candidacy_->nonce != reply.nonce) return;
  candidacy_->supporters.set(from);
}

void Election::accuse(CopyId leader) {
  if (const CopySet supporters = accusation_ ? accusation_->supporters : CopySet{};
      make_a_majority(supporters)) {
    stand(leader_ ? TakeoverCause::leader_late : cause_);
    seconders_ = supporters;
    if (cause_ == TakeoverCause::leader_late) lookout_.count_takeover(local_.term());
    return;
  }
  if (local_.has_come(accuse_at_)) {
    accusation_ = {.nonce = local_.new_nonce(), .asked_at = local_.now()};
    accuse_at_ = local_.now() + local_.settings().tolerance;
    for (const CopyId peer : local_.peers()) {
      if (peer != leader)
        local_.send(peer,
                    VoteRequest{local_.term() + 1, true, accusation_->nonce, end_of(local_.log()), true});
    }
  }
  local_.wake_at(accuse_at_);
}

void Election::stand(TakeoverCause cause) {
  reset();
  cause_ = cause;
  local_.save_vote(local_.term() + 1, local_.settings().self);
  candidacy_ = {local_.new_nonce()};
  back(local_.settings().self);
  canvass_at_ += local_.random_wait(local_.settings().heartbeat);
}

bool Election::has_won() const {
  return candidacy_ && make_a_majority(candidacy_->supporters) && local_.log().settled();
}

void Election::poll(bool eligible, bool warm) {
  const storage::Log& log = local_.log();
  can_stand_ = eligible && holds_all_needed(log);
  if (owed_ && log.settled()) {
    reply(owed_->to, owed_->nonce, true);
    if (owed_->first && !leader_) back(owed_->to);
    owed_.reset();
  }
  if (has_won()) return;

  const Duration timeout_at = std::max(canvass_at_, suspended_until_);
  local_.wake_at(timeout_at);
  if (local_.has_come(timeout_at)) {
    leader_.reset();
    seconders_.reset();
    lookout_.stop();
    if (eligible && !canvass_ && log.settled()) canvass_ = {local_.new_nonce()};
  }
  if (!eligible) canvass_.reset();
  if (canvass_ && make_a_majority(canvass_->supporters) && can_stand_) stand(cause_);
  const bool may_accuse =
      is_heir() && can_stand_ && warm && log.settled() && local_.has_come(suspended_until_);
  if (may_accuse && lookout_.accuses()) {
    accuse(backed_.value());
  } else {
    accusation_.reset();
  }
  // The request does not wait for the ballot, so that the candidate's sync and the voter's overlap.
  if (candidacy_) ask(*candidacy_, false);
  if (canvass_) ask(*canvass_, true);
}

void Election::ask(Campaign& campaign, bool pre_vote) {
  const Duration interval = local_.settings().heartbeat / 2;
  if (!local_.has_come(campaign.asked_at + interval)) return local_.wake_at(campaign.asked_at + interval);
  const VoteRequest request{local_.term() + (pre_vote ? 1 : 0),
                            pre_vote,
                            campaign.nonce,
                            end_of(local_.log()),
                            seconders_.any(),
                            cause_};
  for (const CopyId peer : local_.peers()) local_.send(peer, request);
  campaign.asked_at = local_.now();
  local_.wake_at(campaign.asked_at + interval);
}

void Election::reply(CopyId to, Nonce nonce, bool granted) {
  local_.send(to, VoteReply{local_.term(), nonce, granted, end_of(local_.log()), !leader_ && !can_stand_});
}

}  // namespace tw::replication
