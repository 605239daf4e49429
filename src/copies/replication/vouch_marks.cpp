#include "replication/vouch_marks.hpp"

namespace tw::replication {

void VouchMarks::make() {
  witnesses_.reset();
  local_.choose_own_start(count_of(local_.roster()[local_.settings().self]) + 1);
  for (const CopyId peer : local_.peers()) is_untold_[peer] = true;
}

void VouchMarks::on_message(CopyId from, const Vouched& vouched) {
  if (!vouched.is_answer) {
    local_.witness(from, vouched.mark, vouched.found);
    unanswered_[from] = vouched.mark;
  } else if (vouched.mark == local_.own_start()) {
    is_untold_[from] = false;
    witnesses_.set(from);
    // That peer may have started while this place was vacant, with only the third for a witness.
    if (vouched.start != 0) local_.witness(from, vouched.start);
  }
}

void VouchMarks::answer() {
  for (const CopyId peer : local_.peers()) {
    if (unanswered_[peer] != 0 && !local_.is_saving_starts())
      local_.send(peer, Vouched{.mark = std::exchange(unanswered_[peer], 0), .is_answer = true});
  }
}

void VouchMarks::poll() {
  if (std::ranges::count(is_untold_, true) == 0) return;
  const Duration tell_at = told_at_ + local_.settings().heartbeat;
  if (!local_.has_come(tell_at)) return local_.wake_at(tell_at);
  for (const CopyId peer : local_.peers()) {
    if (is_untold_[peer]) local_.send(peer, Vouched{.mark = local_.own_start(), .found = local_.found()});
  }
  told_at_ = local_.now();
}

}  // namespace tw::replication
