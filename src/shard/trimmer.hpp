#pragma once

#include <deque>

#include "shard/round.hpp"

namespace tw::shard {

/// Lets go of the entries of one copy's log that nobody needs and the replay window has passed.
class Trimmer {
 public:
  Trimmer(const ShardSpec& spec, storage::Log& log) : spec_(spec), log_(log) {}

  void trim(const Round& round, Time now);
  /// If not, the log may lack entries that the replay window still covers.
  [[nodiscard]] bool holds_whole_window() const { return log_.first() <= aged_ + 1; }

 private:
  struct Mark {
    Index index = 0;  // This entry and those before it were written by `time`.
    Time time{};
  };

  /// The first entry that the replay window still covers.
  Index window_start(Time now);

  const ShardSpec& spec_;
  storage::Log& log_;
  std::deque<Mark> marks_;
  Index aged_ = 0;
  Index thinned_before_ = 0;
};

}  // namespace tw::shard
