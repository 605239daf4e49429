#pragma once

#include "replication/local.hpp"

namespace tw::replication {

/// Streams this copy's log to one other. The log must only grow at its end while a feeder lives.
class Feeder {
 public:
  Feeder(Local& local, CopyId to, Nonce pull);

  /// Saves a round trip if the peer's log is known to end there, and this one holds that entry.
  void begin_after(Position end);
  /// Returns false for an acknowledgement that is void.
  bool on_ack(const Ack& ack);
  /// The peer has restarted. Whatever it has said is void, and so is what is still on its way.
  void start_over();
  /// Sends no entries until the peer is heard again.
  void suspect() { heard_at_ = long_ago; }

  enum class Pacing : std::uint8_t {
    never,  // Commits wait for this peer.
    once_behind,
    always,
  };
  void poll(Pacing pacing);
  void send_heartbeat(bool take_over);
  void set_successor(bool successor) { successor_ = successor; }
  void set_heir(Heir heir) { heir_ = heir; }

  [[nodiscard]] Nonce pull() const { return pull_; }
  [[nodiscard]] bool responsive() const;

 private:
  /// Why the next entry must wait.
  enum class Hold : std::uint8_t { nothing, log_or_peer, credit, spare_time };

  void skip_trimmed_entries();
  void go_to(Index next);
  void forget_sent_after(Index index);
  void show_life_beside_entry();
  void earn_credit();
  [[nodiscard]] Hold hold_on_next(bool paced) const;
  [[nodiscard]] Append next_head() const;
  void send(Append append, const SharedBytes& body);

  Local& local_;
  CopyId to_;
  Nonce pull_;
  Index next_;
  std::optional<Index> skipped_to_;
  std::uint64_t pass_ = 1;
  std::uint64_t first_valid_pass_ = 1;
  Backlog in_flight_;   // Sent, and not known to be synced.
  Backlog in_transit_;  // Sent, and not known to have arrived.
  bool peer_has_room_ = true;
  bool peer_is_hurried_ = false;
  bool successor_ = false;
  Heir heir_ = Heir::nobody;
  Duration echo_{};
  Duration heard_at_;
  Duration beat_at_ = long_ago;
  Duration sent_entry_at_ = long_ago;
  Duration showed_life_at_ = long_ago;

  std::int64_t credit_ = 0;  // Bytes of catch-up that may be sent now.
  Duration credited_at_;
  std::uint64_t credited_bytes_;
};

}  // namespace tw::replication
