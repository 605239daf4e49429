#pragma once

#include <array>

#include "replication/membership.hpp"
#include "shard/lead/leader.hpp"
#include "shard/move/atlas.hpp"
#include "shard/move/messages.hpp"

namespace tw::shard {

/// Decides, while its copy leads, that a copy is to move and where to, and has that logged. A copy leaves a
/// node that is silent or limps, and goes back once that node has proved itself.
class Mover {
 public:
  /// `planned` are the shard's copies as the plan has them.
  Mover(const CopyContext& copy, std::vector<WorkerAddress> planned,
        const replication::Membership& membership, const replication::Consensus& consensus)
      : copy_(copy), planned_(std::move(planned)), membership_(membership), consensus_(consensus) {}

  void on_heard(replication::CopyId copy) { records_.at(copy).silent = {}; }
  void on(WorkerAddress from, const Offer& offer);
  void on(WorkerAddress from, const Departure& departure);
  void on(WorkerAddress from, const Drained& news);
  /// To a leader that serves. Returns why it cannot be done.
  std::optional<std::string> on_request(const protocol::MoveCopy& request);
  /// Call at each inspection. `leader` is null unless this copy serves.
  void inspect(Leader* leader, bool drained);
  /// Tells those who must know of the roster that this leader has just committed. `before` is the last.
  void announce(const Roster& before);

  /// Its own copy is to move, so another must lead.
  [[nodiscard]] bool steps_aside() const { return wish_ && wish_->copy == membership_.self(); }
  [[nodiscard]] const std::string& description() const { return description_; }

 private:
  /// What a leader has seen of one copy, counted in inspections, so that time in which it was asleep is left
  /// out.
  struct Record {
    Duration silent{};
    Duration limping{};
    Duration home_punctual{};    // How long its planned node has answered promptly.
    bool home_answered = false;  // Since the last inspection.
  };

  /// That a copy should move.
  struct Wish {
    replication::CopyId copy = 0;
    MoveCause cause = MoveCause::silent;
    NodeId to = none;
    std::uint32_t since = 0;  // The tenure that is to end.
    Duration until = forever;
    std::uint32_t rounds = 0;  // Of invitations.
    /// By worker: whether it has only ever answered late, and its burden.
    std::map<WorkerAddress, std::pair<bool, std::uint64_t>> offers;
  };

  [[nodiscard]] const Cluster& cluster() const { return copy_.atlas.cluster; }
  [[nodiscard]] const Roster& roster() const { return membership_.roster(); }
  [[nodiscard]] NodeId node_of(replication::CopyId copy) const { return roster().holders[copy].address.node; }
  /// So many times the cluster's `repair_after`.
  [[nodiscard]] Duration patience(int times) const;
  [[nodiscard]] bool may_hold(replication::CopyId copy, NodeId node) const;
  [[nodiscard]] std::vector<NodeId> candidates(const Wish& wish) const;

  void tell_peers(const PlacementMessage& message);
  void keep_records(const replication::Status& status);
  [[nodiscard]] std::optional<MoveCause> reason_to_move(replication::CopyId copy) const;
  void wish(replication::CopyId copy, MoveCause cause, NodeId to);
  void review_wish();
  void go_on_searching(Leader& leader, const replication::Status& status);
  void invite(WorkerAddress worker);

  const CopyContext& copy_;
  std::vector<WorkerAddress> planned_;
  const replication::Membership& membership_;
  const replication::Consensus& consensus_;
  std::array<Record, copies_to_move_one> records_{};
  std::array<std::optional<Duration>, copies_to_move_one> drained_at_;  // When each last said that it was.
  std::array<std::uint32_t, copies_to_move_one> tenures_{};  // Of the holders that those two are about.
  std::optional<Wish> wish_;
  std::string description_;
};

}  // namespace tw::shard
