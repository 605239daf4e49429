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
  backed_until_ = local_.now() + local_.settings().election_timeout - local_.settings().heartbeat;
  hold_back();
}

void Election::follow(CopyId leader) {
  leader_ = leader;
  withdraw();
  back(leader);
}

void Election::lose(CopyId copy) {
  if (candidacy_ && candidacy_->supporter.value_or(copy) == copy) candidacy_ = {local_.new_nonce()};
  if (leader_ != copy) return;
  leader_.reset();
  backed_until_ = suspended_until_ = long_ago;
  canvass_at_ = local_.now() + rank() * local_.settings().heartbeat / 2;
}

void Election::reset() {
  leader_.reset();
  canvass_.reset();
  owed_.reset();
  withdraw();
}

void Election::withdraw() { candidacy_.reset(); }

void Election::on_request(CopyId from, const VoteRequest& request) {
  if (request.pre_vote) return on_pre_vote_request(from, request);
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

void Election::on_pre_vote_request(CopyId from, const VoteRequest& request) {
  if (request.term <= local_.term()) return reply(from, request.nonce, false);
  const bool has_resigned = leader_ == from;
  if (has_resigned) lose(from);
  if (!is_open_to(from)) return reply(from, request.nonce, false);

  // The asker needs a leader, and this log is better.
  if (request.end < end_of(local_.log())) canvass_at_ = std::min(canvass_at_, local_.now());
  const bool granted = would_vote_for(from, request.end);
  if (granted && !has_resigned) postpone_canvass();
  reply(from, request.nonce, granted);
}

bool Election::is_open_to(CopyId candidate) const {
  return local_.has_come(suspended_until_) && (backed_ == candidate || local_.has_come(backed_until_));
}

bool Election::would_vote_for(CopyId candidate, Position its_end) const {
  const Position end = end_of(local_.log());
  if (its_end < end || !local_.log().settled() || local_.log().disk_full()) return false;
  const bool goes_first = canvass_ && its_end == end && local_.settings().self < candidate;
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
  if (!reply.granted) return;
  if (canvass_ && canvass_->nonce == reply.nonce) canvass_->supporter = from;
  if (!candidacy_ || candidacy_->nonce != reply.nonce) return;
  candidacy_->supporter = from;
}

void Election::stand() {
  reset();
  local_.save_vote(local_.term() + 1, local_.settings().self);
  candidacy_ = {local_.new_nonce()};
  back(local_.settings().self);
  canvass_at_ += local_.random_wait(local_.settings().heartbeat);
}

bool Election::has_won() const { return candidacy_ && candidacy_->supporter && local_.log().settled(); }

void Election::poll(bool eligible) {
  const storage::Log& log = local_.log();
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
    if (eligible && !canvass_ && log.settled()) canvass_ = {local_.new_nonce()};
  }
  if (!eligible) canvass_.reset();
  if (canvass_ && canvass_->supporter && holds_all_needed(log)) stand();
  // The request does not wait for the ballot, so that the candidate's sync and the voter's overlap.
  if (candidacy_) ask(*candidacy_, false);
  if (canvass_) ask(*canvass_, true);
}

void Election::ask(Campaign& campaign, bool pre_vote) {
  const Duration interval = local_.settings().heartbeat / 2;
  if (!local_.has_come(campaign.asked_at + interval)) return local_.wake_at(campaign.asked_at + interval);
  const VoteRequest request{local_.term() + (pre_vote ? 1 : 0), pre_vote, campaign.nonce,
                            end_of(local_.log())};
  for (const CopyId peer : local_.peers()) local_.send(peer, request);
  campaign.asked_at = local_.now();
  local_.wake_at(campaign.asked_at + interval);
}

void Election::reply(CopyId to, Nonce nonce, bool granted) {
  local_.send(to, VoteReply{local_.term(), nonce, granted, end_of(local_.log())});
}

}  // namespace tw::replication
