#pragma once

#include <map>

#include "protocol/client_messages.hpp"
#include "shard/move/filling.hpp"
#include "shard/worker/copy_context.hpp"

namespace tw::shard {

/// Decides, while its copy leads, that a copy is to move and where to. A copy leaves a node that stays
/// silent, and goes back to its home once that has answered for twice as long. It goes to a new home at once.
class Mover {
 public:
  Mover(const CopyContext& copy, replication::Consensus& consensus) : copy_(copy), consensus_(consensus) {}

  void on_offer(WorkerAddress from, const Offer& offer);
  void on_request(WorkerAddress from, const FillRequest& request);
  /// For spare time. Returns whether it sent anything.
  bool feed() { return filler_ && consensus_.leading() && filler_->feed(consensus_.committed()); }
  /// A place is changing hands, so `inspect` is to be called at every turn.
  [[nodiscard]] bool is_urgent(Duration now) const { return now < urgent_until_; }
  /// Call a few times a second. Returns the move that it has just made.
  std::optional<history::Move> inspect(Duration now, const replication::Status& status,
                                       std::uint64_t stored_bytes);
  /// Its own copy is to go home, so another must lead.
  [[nodiscard]] bool steps_aside() const { return steps_aside_; }
  /// The node that it is filling, or `none`.
  [[nodiscard]] NodeId filling() const { return filler_ ? filler_->home().node : none; }
  /// A copy is due to move, and no node has offered to take it.
  [[nodiscard]] bool lacks_offers() const { return lacks_offers_; }

 private:
  struct Offered {
    std::uint64_t copies = 0;
    Duration since{};  // It has answered without a break.
    Duration last{};
  };

  [[nodiscard]] std::vector<WorkerAddress> candidates_for(replication::CopyId copy) const;
  [[nodiscard]] WorkerAddress home_of(replication::CopyId copy) const;
  [[nodiscard]] bool may_hold(replication::CopyId copy, WorkerAddress worker) const;
  [[nodiscard]] bool has_new_home(replication::CopyId copy) const;
  [[nodiscard]] bool is_home_ready(replication::CopyId copy, Duration now) const;
  std::optional<history::Move> fill(replication::Absence absence, Duration now);
  void send_home(const replication::Status& status, Duration now);
  void invite(WorkerAddress worker, replication::CopyId to_fill = none);
  history::Move move(replication::CopyId copy, WorkerAddress to, history::Move::Cause cause);

  const CopyContext& copy_;
  replication::Consensus& consensus_;
  std::map<WorkerAddress, Offered> offers_;
  std::uint64_t stored_bytes_ = 0;
  std::optional<Filler> filler_;
  Duration urgent_until_ = Duration::min();
  bool steps_aside_ = false;
  bool lacks_offers_ = false;
};

}  // namespace tw::shard
