#pragma once

#include <bitset>
#include <boost/circular_buffer.hpp>
#include <deque>

#include "replication/local.hpp"

namespace tw::replication {

/// Judges whether the leader is late, on this copy's clock alone. Each Append promises the next, and echoes
/// the last Ack that its sender has read. A pause, a cut or a delay in either direction breaks one of those.
///
/// Time spent past the tolerance adds up to a debt, which punctual time slowly pays off. So one long stall
/// and a run of short ones both end in an accusation. See journal/heir.md.
class Lookout {
 public:
  Lookout(Local& local, Duration owner_now) : local_(local), owner_now_(owner_now), wake_(owner_now) {}

  /// Both take the owner's clock.
  void begin_step(Duration owner_now);
  void end_poll(Duration wake) { wake_ = wake; }

  void on_append(const Append& append);
  /// For the next Ack. Call `on_answered` if that is sent.
  [[nodiscard]] Duration stamp() const { return now_; }
  void on_answered();
  /// The leader is surely gone.
  void lose();
  /// Expects nothing until the next Append.
  void stop();
  /// Some copy has stood in this term because the leader was late.
  void count_takeover(Term term);

  /// Enough to agree with another copy that accuses the leader.
  [[nodiscard]] bool doubts() const;
  /// If not yet, it asks for a step when that will be so.
  bool accuses();
  [[nodiscard]] Lapses lapses() const;

 private:
  static constexpr std::size_t lapse_slots = 400;

  [[nodiscard]] Duration due_at() const;
  [[nodiscard]] int caution() const;
  [[nodiscard]] Duration tolerance() const { return caution() * local_.settings().tolerance; }
  [[nodiscard]] Duration debt_limit() const;
  void remember(Duration lateness, Duration overslept);
  void time_syncs();

  Local& local_;
  Duration owner_now_;
  Duration wake_;
  Duration now_{};  // It stands still while this copy oversleeps, since the leader is not to blame for that.

  Duration heard_at_ = forever;
  Duration promised_{};
  std::deque<Duration> unechoed_;
  bool is_lost_ = false;
  Duration debt_{};
  Duration stalled_at_ = long_ago;  // This copy, for as long as would depose a leader.

  Duration worst_this_second_{};
  Duration second_ends_at_ = std::chrono::seconds{1};
  boost::circular_buffer<Duration> worst_by_second_{15};
  Duration usual_worst_{};

  std::deque<Duration> takeovers_;
  Term counted_term_ = 0;

  Index syncing_ = 0;
  Duration syncing_since_{};
  Duration sync_time_{};

  std::bitset<lapse_slots> lapses_;  // The newest slot is first.
  Duration slot_began_{};
};

}  // namespace tw::replication
