#include "replication/vouch_marks.hpp"

namespace tw::replication {

void VouchMarks::make() {
  const CopyId self = local_.settings().self;
  own_ = {local_.new_start_number(count_of(local_.roster()[self])), end_of(local_.log())};
  local_.save_vouch(self, own_);
  for (const CopyId peer : local_.peers()) is_owed_[peer] = true;
}

void VouchMarks::on_message(CopyId from, const Vouched& vouched) {
  if (!vouched.is_answer) {
    local_.save_vouch(from, {vouched.mark, vouched.end});
    local_.send(from, Vouched{.mark = vouched.mark, .is_answer = true});
  } else if (vouched.mark == own_.mark) {
    is_owed_[from] = false;
  }
}

void VouchMarks::poll() {
  if (std::ranges::count(is_owed_, true) == 0) return;
  is_on_disk_ = is_on_disk_ || local_.log().settled();
  if (!is_on_disk_ || !local_.due(told_at_ + local_.settings().heartbeat)) return;
  for (const CopyId peer : local_.peers()) {
    if (is_owed_[peer]) local_.send(peer, Vouched{.mark = own_.mark, .end = own_.end});
  }
  told_at_ = local_.now();
}

}  // namespace tw::replication
