#include "shard/trimmer.hpp"

#include <algorithm>

#include "history/batch.hpp"

namespace tw::shard {

Index Trimmer::window_start(Time now) {
  const Duration window = spec_.retention.replay_window;
  if (window != forever && log_.last() >= log_.first() &&
      (marks_.empty() || marks_.back().index < log_.last())) {
    if (const std::optional<storage::Entry> last = log_.read(log_.last())) {
      ByteView batch = *last->payload;
      marks_.push_back({last->index, history::take_header(batch).sealed});
    }
  }
  for (; !marks_.empty() && later_by(marks_.front().time, window) <= now; marks_.pop_front())
    aged_ = marks_.front().index;
  return aged_ + 1;
}

void Trimmer::trim(const Round& round, Time now) {
  // The window is a convenience, and gives way before anything is refused.
  const bool pressed = log_.disk_full() || log_.stored_bytes() >= spec_.retention.quota_bytes / 4 * 3;
  const Index aged = window_start(now);
  const Index unwanted_before = std::min(round.done.checkpoint, pressed ? log_.last() : aged);
  log_.trim_before(std::min(round.needed_from(), unwanted_before));
  // What still pins old entries keeps its own records, not the whole stream.
  if (unwanted_before <= std::max(round.needed_from(), thinned_before_)) return;
  thinned_before_ = unwanted_before;
  log_.thin_before(unwanted_before, make_thinner(spec_, round));
}

}  // namespace tw::shard
