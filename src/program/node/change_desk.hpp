#pragma once

#include <mutex>

#include "change/pending.hpp"
#include "containment/legacy.hpp"
#include "net/station.hpp"
#include "node/keeper_watch.hpp"
#include "node/offered_files.hpp"

namespace tw::node {

/// What a node hands down while it is current for that change. `resumptions` are those of a SnapshotWatch.
inline std::uint64_t token_of(const change::Order& order, std::uint64_t resumptions) {
  return order.id ^ resumptions;
}

/// A running node's part in `apply --stop`. Any thread may call it, and calls throw.
///
/// The change may be made without this node. So from the order to the verdict it watches the keepers, even
/// after it has withdrawn, and through restarts.
class ChangeDesk {
 public:
  /// The first three outlive this.
  ChangeDesk(const folder::DataFolder& folder, const net::Station& station, containment::Legacy& legacy,
             std::uint64_t resumptions);

  void foresee() const;
  void hold_room(const protocol::HoldRoom& asked);
  void prepare(const protocol::PrepareChange& asked, ByteView signed_order);
  /// Call a few times a second. Returns true if the others have stopped, and its next process is to join
  /// them.
  bool review();
  /// The node is told to exit. Returns whether its next process is to take part in a change. An exit for good
  /// ends one that is only prepared.
  bool exit(bool for_change);

 private:
  struct Held {
    Held(change::PendingChange change, const std::string& node, const net::Station& station);

    change::PendingChange pending;
    bool has_withdrawn = false;
    ChangePeers peers;
    KeeperWatch watch;
  };

  [[nodiscard]] std::filesystem::path path() const;
  [[nodiscard]] std::filesystem::path withdrawn_order() const;
  [[nodiscard]] bool has_stopped() const {
    return held_ && held_->pending.stage != change::PendingChange::Stage::prepared;
  }
  [[nodiscard]] bool is_prepared() const { return held_ && !held_->has_withdrawn && !has_stopped(); }
  void withdraw();
  /// For a change that is not made.
  void forget();
  void stop();

  const folder::DataFolder& folder_;
  const net::Station& station_;
  containment::Legacy& legacy_;
  std::uint64_t resumptions_;
  std::mutex mutex_;
  std::optional<Held> held_;
  std::map<std::uint64_t, std::chrono::steady_clock::time_point>
      leases_;  // By change, of its order and room.
};

}  // namespace tw::node
