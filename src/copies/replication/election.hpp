#pragma once

#include "replication/local.hpp"

namespace tw::replication {

/// Watches the leader, votes, and stands for election. A copy first canvasses (a pre-vote), so one that
/// cannot win raises nobody's term. With two or three copies, one vote besides its own elects it.
class Election {
 public:
  explicit Election(Local& local) : local_(local) {}

  /// The copy has begun to take part.
  void join();
  void follow(CopyId leader);
  /// That copy has restarted, or seems dead.
  void lose(CopyId copy);
  void be_patient(Duration duration) { patient_until_ = local_.now() + duration; }
  /// The term has risen, or this copy has stopped leading.
  void reset();
  /// Waits a whole timeout before canvassing.
  void hold_back();

  void on_request(CopyId from, const VoteRequest& request);
  void on_reply(CopyId from, const VoteReply& reply);
  void stand();
  void withdraw();
  /// Returns true when this copy has won.
  bool poll(bool eligible);

  [[nodiscard]] std::optional<CopyId> leader() const { return leader_; }
  [[nodiscard]] bool canvassing() const { return canvass_.has_value(); }
  [[nodiscard]] bool standing() const { return candidacy_.has_value(); }

 private:
  struct Campaign {
    Nonce nonce = 0;
    std::optional<CopyId> supporter;
    Duration asked_at = long_ago;
  };
  struct OwedVote {
    CopyId to = 0;
    Nonce nonce = 0;
    bool first = false;
  };

  bool grant_trial(CopyId from, const VoteRequest& request);
  void back(CopyId copy);
  void ask(Campaign& campaign, bool trial);
  void reply(CopyId to, Nonce nonce, bool granted);
  [[nodiscard]] int rank() const;

  Local& local_;
  std::optional<CopyId> leader_;
  std::optional<CopyId> backed_;  // The last leader, or the candidate that got this copy's vote.
  Duration loyal_until_ = long_ago;
  Duration patient_until_ = long_ago;
  Duration canvass_at_{};
  Duration gave_way_at_ = long_ago;
  std::optional<Campaign> canvass_;
  std::optional<Campaign> candidacy_;  // It outlasts its timeout, in case the voter's disk is slow.
  std::optional<OwedVote> owed_;       // Given once it is on disk.
};

}  // namespace tw::replication
