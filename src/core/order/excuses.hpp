#pragma once

#include <boost/circular_buffer.hpp>

#include "history/notes.hpp"

namespace tw::order {

/// The time that a shard has lost to outages. An overrun is put down to those only if they account for it.
class Excuses {
 public:
  /// The shard was frozen or capped for that long.
  void lose(history::OverrunCause cause, Duration outage);
  /// The tags through `now` could not run before. How long they waited shows only as they run.
  void recover(Time now) { recovered_ = now; }
  /// The same, for lack of room.
  void cap(Time now) { capped_ = now; }
  /// That tag was held for so long by a recovery, which has therefore delayed what comes after it.
  void charge_recovery(Time tag, Duration held);
  /// The shard has nothing left to run, so what it has lost so far delays no later tag.
  void rest(Time now);

  /// Whether that tag could not run before the last recovery. If so, the time it was `held` is charged to
  /// that.
  bool blames_recovery(Time tag, Duration held);
  /// For any other tag that has been `held` past its maxwait, which can be as long as `longest_wait`.
  history::OverrunCause cause_of(Time tag, Duration held, Duration longest_wait);

 private:
  struct Lost {
    Duration recovering{};
    Duration frozen{};
    Duration capped{};
    std::int64_t freezes = 0;
    friend bool operator==(const Lost&, const Lost&) = default;
  };

  struct Rest {
    Time at{};
    Lost lost{};
  };

  /// Since the last rest before that tag.
  [[nodiscard]] Lost lost_for(Time tag) const;

  Lost lost_{};
  Time recovered_ = Time::min();
  Time capped_ = Time::min();
  boost::circular_buffer<Rest> rests_{256, 1, Rest{Time::min()}};  // The first after each loss.
};

}  // namespace tw::order
