#pragma once

#include "replication/local.hpp"
#include "replication/round_trips.hpp"
#include "replication/window.hpp"

namespace tw::replication {

/// Streams this copy's log to one other. The log must only grow at its end while a feeder lives.
class Feeder {
 public:
  Feeder(Local& local, CopyId to, Nonce pull);

  /// Returns false for an acknowledgement that is void.
  bool on_ack(const Ack& ack);
  /// Goes back to where the peer's log, which ends there, parts from this one.
  void resend_after(Position end) { go_to(first_difference(local_.log(), end)); }
  /// The peer has restarted. Whatever it has said is void, and so is what is still on its way.
  void start_over();
  /// Sends no entries until the peer is heard again.
  void suspect() { heard_at_ = long_ago; }

  /// Sends what the peer has credit for. But if the peer has fallen behind the commits, and they have no need
  /// of it, that is left to `catch_up`.
  void poll(bool needed);
  /// Returns whether it sent anything.
  bool catch_up(const Quantum& quantum);
  void send_heartbeat(bool take_over);
  void set_heir(CopyId heir) { heir_ = heir; }

  [[nodiscard]] Nonce pull() const { return pull_; }
  [[nodiscard]] bool responsive() const;
  [[nodiscard]] Duration next_word_at() const { return sent_at_ + next_within_; }
  [[nodiscard]] Duration round_trip() const { return trips_.latest(); }

 private:
  void skip_if_far_behind();
  void go_to(Index next);
  /// Returns the entry's cost, or zero if there is none that can go now.
  std::size_t send_next();
  [[nodiscard]] Append next_head() const;
  void send(Append append, const SharedBytes& body);

  Local& local_;
  CopyId to_;
  Nonce pull_;
  Index next_;
  std::optional<Index> skipped_to_;
  std::uint64_t pass_ = 1;
  std::uint64_t first_valid_pass_ = 1;
  Window window_;
  bool behind_ = false;  // The last attempt did not reach the end of the log.
  CopyId heir_ = none;
  RoundTrips trips_;
  Nonce peer_doubt_ = 0;
  Duration heard_at_;
  Duration sent_at_ = long_ago;
  Duration entry_sent_at_ = long_ago;
  Duration next_within_{};
};

}  // namespace tw::replication
