#pragma once

#include <vector>

#include "replication/feeder.hpp"
#include "replication/vacancy.hpp"

namespace tw::replication {

/// One term as leader: feeds the followers, commits, and hands over when another copy should lead.
class Leadership {
 public:
  explicit Leadership(Local& local);

  void on_ack(CopyId from, const Ack& ack);
  /// A follower that counts has shown that it is alive.
  void on_support(CopyId from) { follower(from).supported_at = local_.now(); }
  void on_restarted(CopyId copy);
  void suspect(CopyId copy);
  Vacating& vacating() { return vacating_; }
  /// Not once it is cut off.
  void poll(bool retiring, bool hurried, Lapses own_lapses, HandbackDelays delays);

  /// It has heard no majority for so long that it must step down.
  [[nodiscard]] bool is_cut_off() const { return local_.has_come(cut_off_at()); }
  [[nodiscard]] bool accepts_proposals() const;
  /// Its own sync commits nothing until followers have the entry too, and their answers bring a step anyway.
  [[nodiscard]] bool awaits_own_sync() const;
  [[nodiscard]] std::optional<std::uint64_t> followers_free_bytes() const;
  [[nodiscard]] Status status() const;

 private:
  struct Follower {
    CopyId id;
    Feeder feeder;
    Ack latest;
    Index counted = 0;  // Synced there, and good toward a commit.
    /// Lag is measured in time: the follower has all that the leader had at `caught_up_at`.
    Duration caught_up_at = long_ago;
    Index goal = 0;
    Duration goal_set_at{};
    Duration unfit_at{};      // When it was last seen unfit to lead.
    Duration supported_at{};  // When it was last heard, and counted.
    bool has_restarted = false;
  };
  struct Handover {
    CopyId to = 0;
    Duration give_up_at{};
    Duration asked_at = long_ago;
  };

  Follower& follower(CopyId copy);
  void advance_commit();
  [[nodiscard]] Feeder::Pacing pacing_for(const Follower& peer, bool hurried) const;
  [[nodiscard]] bool current(const Follower& follower) const;
  [[nodiscard]] Vacating::Partners partners() const;
  [[nodiscard]] bool overloaded() const;
  /// By a majority.
  [[nodiscard]] Duration supported_at() const;
  [[nodiscard]] Duration cut_off_at() const;
  [[nodiscard]] bool is_fit_to_lead(const Follower& peer) const;
  [[nodiscard]] const Follower* successor(bool retiring) const;
  [[nodiscard]] Lapses lapses_beside(const Follower& peer) const;
  [[nodiscard]] bool limps(const Follower& peer) const;
  [[nodiscard]] bool is_punctual_now(const Follower& peer) const;
  [[nodiscard]] bool has_warm_heir() const;
  [[nodiscard]] bool is_due_its_shard(const Follower& peer) const;
  void name_heir();
  void name_successor(const Follower* next);
  void begin_handover(CopyId to);
  void continue_handover();
  void hand_over(bool retiring);

  Local& local_;
  std::vector<Follower> followers_;
  Index own_goal_ = 0;  // For this copy's disk to sync.
  Duration own_goal_set_at_;
  Duration own_caught_up_at_ = own_goal_set_at_;
  std::optional<Handover> handover_;
  Duration next_handover_at_ = long_ago;
  Duration warm_by_ = forever;
  const Follower* heir_ = nullptr;
  Duration name_heir_at_;
  Lapses own_lapses_;
  HandbackDelays delays_;
  Vacating vacating_{local_};
};

}  // namespace tw::replication
