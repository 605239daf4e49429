#pragma once

#include "replication/lookout.hpp"

namespace tw::replication {

/// Watches the leader, votes, and stands for election. A copy first canvasses (a pre-vote), so one that
/// cannot win raises nobody's term. A majority elects it.
///
/// A warm heir need not wait for silence. It stands once a majority agrees that the leader is late. Votes
/// follow the same rules for it, so it may first have to fetch the end of one of their logs.
class Election {
 public:
  Election(Local& local, Lookout& lookout) : local_(local), lookout_(lookout) {}

  /// The copy has begun to take part.
  void join();
  void follow(CopyId leader, const Append& append);
  /// It is at work that would take its heir as long.
  void excuse(CopyId leader);
  /// That copy has restarted, or seems dead.
  void lose(CopyId copy);
  void suspend_for(Duration duration) { suspended_until_ = local_.now() + duration; }
  /// The term has risen, or this copy has stopped leading.
  void reset();
  /// Waits a whole timeout before canvassing.
  void hold_back();

  void on_request(CopyId from, const VoteRequest& request, bool began_term);
  void on_reply(CopyId from, const VoteReply& reply);
  void stand(TakeoverCause cause);
  /// Votes for a log that is changing do not count. An heir asks again once it has what it lacked.
  void set_fetching(bool fetching);
  /// An eligible copy that lacks part of what the shard needs canvasses only to find a log to fetch.
  void poll(bool eligible, bool warm);

  [[nodiscard]] bool has_won() const;
  [[nodiscard]] std::optional<CopyId> leader() const { return leader_; }
  [[nodiscard]] bool is_heir() const { return heir_ == Heir::receiver; }
  /// Of its last candidacy.
  [[nodiscard]] TakeoverCause cause() const { return cause_; }
  /// While it stands as the heir: the copies that agreed to that.
  [[nodiscard]] CopySet seconders() const { return seconders_; }
  [[nodiscard]] bool stands_unopposed() const {
    return seconders_.any() || (candidacy_ && !canvass_ && cause_ == TakeoverCause::handed_over);
  }
  /// It is to fetch a better log: as the heir, or since the copy that has one cannot stand.
  [[nodiscard]] bool wants_better_log() const {
    return seconders_.any() || (canvass_ && canvass_->is_offered_a_log);
  }
  /// It stands in this term, canvasses for the next, or both.
  [[nodiscard]] bool is_campaigning() const { return canvass_ || candidacy_; }

 private:
  struct Campaign {
    Nonce nonce = 0;
    CopySet supporters;
    CopySet answered;
    Duration asked_at = long_ago;
    bool is_offered_a_log = false;
  };
  struct OwedVote {
    CopyId to = 0;
    Nonce nonce = 0;
    bool first = false;
  };

  void follow(CopyId leader);
  void withdraw();
  [[nodiscard]] bool make_a_majority(CopySet others) const {
    return others.count() >= local_.settings().supporters();
  }
  [[nodiscard]] bool seconds(const VoteRequest& request) const;
  void accuse(CopyId leader);
  void on_pre_vote_request(CopyId from, const VoteRequest& request);
  [[nodiscard]] bool is_open_to(CopyId candidate) const;
  [[nodiscard]] bool would_vote_for(CopyId candidate, Position its_end) const;
  void postpone_canvass();
  void back(CopyId copy);
  void ask(Campaign& campaign, bool pre_vote);
  void reply(CopyId to, Nonce nonce, bool granted);
  [[nodiscard]] int rank() const;

  Local& local_;
  Lookout& lookout_;
  bool can_stand_ = true;
  std::optional<CopyId> leader_;
  std::optional<CopyId> backed_;         // The last leader, or the candidate that got this copy's vote.
  Duration backed_until_ = long_ago;     // Till then no other copy gets a pre-vote.
  Duration suspended_until_ = long_ago;  // Till then it neither canvasses nor gives any pre-vote.
  Duration canvass_at_{};
  Duration postponed_at_ = long_ago;
  std::optional<Campaign> canvass_;
  std::optional<Campaign> candidacy_;  // It outlasts its timeout, in case the voter's disk is slow.
  std::optional<OwedVote> owed_;       // Given once it is on disk.
  Heir heir_ = Heir::nobody;           // By the last leader's word.
  std::optional<Campaign> accusation_;
  Duration accuse_at_ = long_ago;
  CopySet seconders_;
  TakeoverCause cause_ = TakeoverCause::no_leader;
};

}  // namespace tw::replication
