#include "audit/arrivals.hpp"

namespace tw::audit {

void Arrivals::forget_position() {
  position_.reset();
  unconfirmed_.clear();
  ranges_.clear();
  lacking_ = true;  // It may be, until a checkpoint or its next Overtaken record.
}

bool Arrivals::goes_back(const history::LinkPosition& to) const {
  return !lacking_ && !to.repeating && position_ > to.index;
}

std::optional<std::uint64_t> Arrivals::reach(const history::LinkPosition& to, Index entry, Time clock) {
  last_ = {.through = to.index, .entry = entry, .clock = clock};
  last_committed_ = to.committed();
  repeating_ = to.repeating;
  if (repeating_) take_back_unconfirmed();
  if (waits_for_more()) return std::nullopt;
  const Bundle bundle = std::exchange(bundle_, {});
  const bool known = position_.has_value();
  if (!known) {
    anchored_ = false;
    unconfirmed_.push_back({to.index, to.index, {}, entry, clock});
  } else if (*position_ <= to.index) {
    unconfirmed_.push_back({*position_, to.index, bundle, entry, clock});
  }
  position_ = to.index;
  confirm(to.committed());
  return known ? std::nullopt : std::optional{bundle.count};
}

void Arrivals::finish() {
  if (ranges_.empty() || repeating_ || !position_ || *position_ > last_.through) return;
  unconfirmed_.push_back(
      {*position_, last_.through, std::exchange(bundle_, {}), last_.entry, last_.clock, ranges_});
  confirm(last_committed_);
}

std::uint64_t Arrivals::unconfirmed() const {
  std::uint64_t count = 0;
  for (const LinkCheck::Arrivals& arrivals : unconfirmed_) count += arrivals.bundle.count;
  return count;
}

void Arrivals::confirm(Index committed) {
  for (; !unconfirmed_.empty() && unconfirmed_.front().through <= committed; unconfirmed_.pop_front()) {
    link_->received(unconfirmed_.front());
    anchored_ = true;
  }
}

void Arrivals::take_back_unconfirmed() {
  if (unconfirmed_.empty()) return;
  position_ = anchored_ ? std::optional{unconfirmed_.front().after} : std::nullopt;
  for (const LinkCheck::Arrivals& arrivals : std::exchange(unconfirmed_, {})) bundle_.add(arrivals.bundle);
}

}  // namespace tw::audit
