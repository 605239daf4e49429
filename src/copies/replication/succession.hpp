#pragma once

#include <vector>

#include "replication/follower.hpp"

namespace tw::replication {

/// A leader's choice of the copy that leads after it. It names the heir, and hands over to it when the leader
/// is leaving, when its disk fails it, or when the planned leader has proved itself again.
class Succession {
 public:
  Succession(Local& local, std::vector<Follower>& followers)
      : local_(local), followers_(followers), began_(local.now()) {}

  void poll(bool retiring);

  /// `none` if there is none.
  [[nodiscard]] CopyId heir() const { return heir_; }
  [[nodiscard]] std::optional<CopyId> handing_over_to() const;

 private:
  struct Handover {
    Follower* to = nullptr;
    Duration give_up_at{};
    Duration asked_at = long_ago;
  };

  [[nodiscard]] bool can_lead(const Follower& peer) const;
  [[nodiscard]] bool was_long_ago(Duration at) const;
  [[nodiscard]] bool has_proved_itself(const Follower& peer) const;
  [[nodiscard]] bool is_better(const Follower& peer, const Follower& than) const;
  Follower* best_follower();
  void begin_handover(Follower& to);
  void continue_handover();

  Local& local_;
  std::vector<Follower>& followers_;
  Duration began_;
  CopyId heir_ = none;
  Duration named_at_{};
  std::optional<Handover> handover_;
  Duration next_handover_at_ = long_ago;
  Duration warm_by_ = forever;
};

}  // namespace tw::replication
