#pragma once

// All that one worker knows about clocks: its peers', the cluster's, and its own stalls. It reads no clock
// and sends nothing, and it holds one small entry for each peer that the worker talks to.
//
// Offsets between pairs do not make a timeline, so the lowest worker in reach keeps a *cluster time* near the
// median of the clocks around it. Every other worker takes that from the peer that gives the tightest bound.

#include <map>
#include <vector>

#include "skew/node_clock.hpp"
#include "skew/peer_clock.hpp"

namespace tw::skew {

/// A peer's clock has certainly gone past the declared skew, or is certainly back within it.
struct Alarm {
  PeerOffset peer;
  bool raised = false;
};

class ClockWatch {
 public:
  ClockWatch(WorkerAddress self, Duration steady, Time local);

  void declare(Duration max_skew) { max_skew_ = max_skew; }

  /// Tells the time. The thread has been busy or frozen since the last call, unless it slept.
  void set_time(Duration steady);
  /// The wall clock is the steady clock plus `wall`, and the node's time is that plus `correction`.
  void set_setting(Duration wall, Duration correction = {}) {
    setting_ = wall + correction;
    correction_ = correction;
  }
  void will_sleep(Duration duration) { attentive_until_ = later_by(now_, duration); }
  [[nodiscard]] Duration correction() const { return correction_; }
  [[nodiscard]] Time local() const { return now_ + setting_; }

  /// Returns all that is now known of that peer's clock.
  const PeerClock& hear(WorkerAddress from, const Beacon& beacon);
  /// What the whole node knows of peers that it has no link to.
  void hear(Dissent dissent) { dissent_ = std::move(dissent); }
  /// What to put on a frame to that peer, if anything is due.
  std::optional<Beacon> beacon_for(WorkerAddress to);
  /// Call often. A few times a second it works out the cluster time afresh, and may find alarms.
  std::vector<Alarm> review();

  /// What the last review found, once.
  std::vector<Sighting> take_sightings() { return std::exchange(sightings_, {}); }

  /// Between the two nodes' times. Alarms are about their wall clocks.
  [[nodiscard]] history::Offset offset_to(WorkerAddress peer) const;
  [[nodiscard]] history::Bearing bearing() const;
  [[nodiscard]] std::vector<PeerOffset> alarms() const;
  /// This host's clock is far from most of its peers', so it must not turn time into tags.
  [[nodiscard]] bool is_far_off() const { return far_off_ || dissent_.outvoted; }
  [[nodiscard]] std::vector<WorkerAddress> peers() const;

  [[nodiscard]] history::Stall last_stall() const { return in_local_time(last_stall_); }
  /// The longest of late.
  [[nodiscard]] history::Stall worst_stall() const { return in_local_time(worst_stall_); }
  [[nodiscard]] std::uint64_t stalls() const { return stalls_; }

 private:
  struct Peer {
    PeerClock clock;
    Duration tell_at = Duration::min();
    Duration told_setting{};
    Duration told_correction{};
    bool told_lead = false;
  };
  using Offsets = std::map<NodeId, history::Offset>;

  [[nodiscard]] history::Offset lead_of(WorkerAddress address, const Peer& peer) const;
  struct Survey {
    Offsets times;
    Offsets walls;
  };
  /// To each other node that has been heard lately.
  Survey measure();
  [[nodiscard]] Duration wall() const { return setting_ - correction_; }
  [[nodiscard]] bool is_self(WorkerAddress keeper) const;
  void follow_best_timeline();
  void keep_timeline(const Offsets& offsets);
  void judge_own_clock(const Offsets& offsets);
  std::vector<Alarm> update_alarms(const Offsets& offsets);
  [[nodiscard]] Timeline timeline() const;
  [[nodiscard]] history::Stall in_local_time(history::Stall stall) const {
    return {stall.from + setting_, stall.until + setting_};
  }

  WorkerAddress self_;
  WorkerAddress candidate_;  // Its name as a keeper. The lowest wins.
  Duration max_skew_{};
  Duration now_;
  Duration setting_;
  Duration correction_{};
  std::map<WorkerAddress, Peer> peers_;

  Duration reviewed_at_;
  Duration reviewed_setting_;
  Duration reviewed_wall_;
  std::vector<Sighting> sightings_;
  Timeline timeline_;  // As of the review.
  Duration shift_{};
  Offsets alarms_;
  bool far_off_ = false;  // By its own links.
  Dissent dissent_;

  // On the steady clock.
  Duration attentive_until_ = forever;
  history::Stall last_stall_;
  history::Stall worst_stall_;
  std::uint64_t stalls_ = 0;
};

}  // namespace tw::skew
