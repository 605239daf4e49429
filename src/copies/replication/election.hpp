#pragma once

#include "replication/local.hpp"

namespace tw::replication {

/// Watches the leader, votes, and stands for election. A copy first canvasses (a pre-vote), so one that
/// cannot win raises nobody's term. With two or three copies, one vote besides its own elects it.
///
/// The heir does not wait for the election timeout. It canvasses as soon as the leader is late, and the third
/// copy agrees if it finds so too. The vote itself is the usual one, so an heir whose log is the shorter
/// first fetches the rest.
class Election {
 public:
  explicit Election(Local& local) : local_(local) {}

  /// What a leader's latest message said of it.
  struct Word {
    CopyId heir = none;
    Duration answered_until = long_ago;
    Duration next_within{};
  };

  /// The copy has begun to take part.
  void join();
  void follow(CopyId leader, Word word);
  /// That copy has restarted, or seems dead.
  void lose(CopyId copy);
  void be_patient(Duration duration) { patient_until_ = local_.now() + duration; }
  /// The term has risen, or this copy has stopped leading.
  void reset();
  /// Waits a whole timeout before canvassing.
  void hold_back();

  void on_request(CopyId from, const VoteRequest& request);
  void on_reply(CopyId from, const VoteReply& reply);
  void stand(Cause cause);
  /// Votes that were given for the log as it was count no more.
  void withdraw();
  /// An heir that has withdrawn to fetch entries asks again, in the same term.
  void stand_again();
  /// Returns true when this copy has won.
  bool poll(bool eligible, bool ready);

  [[nodiscard]] std::optional<CopyId> leader() const { return leader_; }
  [[nodiscard]] bool canvassing() const { return canvass_ && !leader_; }
  [[nodiscard]] bool standing() const { return candidacy_.has_value(); }

  [[nodiscard]] CopyId heir() const { return word_.heir; }
  /// For an heir that has stood in this term: the copy that agreed, whose entries it must have.
  [[nodiscard]] std::optional<CopyId> witness() const { return witness_; }
  [[nodiscard]] Cause cause() const { return cause_; }

  /// The copy whose vote elected this one, and where its log ended.
  [[nodiscard]] std::pair<CopyId, Position> voter() const { return voter_; }
  /// Of the copy whose vote elected this one.
  [[nodiscard]] bool voter_was_whole() const { return voter_was_whole_; }
  void forget_voter() { voter_was_whole_ = true; }

 private:
  struct Campaign {
    Nonce nonce = 0;
    Duration began{};
    std::optional<CopyId> supporter;
    Duration asked_at = long_ago;
  };
  struct OwedVote {
    CopyId to = 0;
    Nonce nonce = 0;
    bool first = false;
  };

  [[nodiscard]] bool is_heir(CopyId copy) const { return copy == word_.heir && local_.settings().has_heir(); }
  [[nodiscard]] Duration allowance() const;
  bool leader_is_late(Duration by);
  void canvass(bool eligible, bool ready);
  bool grant_trial(CopyId from, const VoteRequest& request);
  void back(CopyId copy);
  void ask(Campaign& campaign, bool trial);
  void reply(CopyId to, Nonce nonce, bool granted);
  [[nodiscard]] int rank() const;

  Local& local_;
  std::optional<CopyId> leader_;
  Word word_;
  Cause cause_ = Cause::no_leader;
  std::optional<CopyId> witness_;
  std::optional<CopyId> backed_;  // The last leader, or the candidate that got this copy's vote.
  Duration loyal_until_ = long_ago;
  Duration patient_until_ = long_ago;
  Duration canvass_at_{};
  Duration gave_way_at_ = long_ago;
  std::optional<Campaign> canvass_;
  std::optional<Campaign> candidacy_;  // It outlasts its timeout, in case the voter's disk is slow.
  std::pair<CopyId, Position> voter_;
  bool voter_was_whole_ = true;
  std::optional<OwedVote> owed_;  // Given once it is on disk.
};

}  // namespace tw::replication
