#include "link/arrears.hpp"

namespace tw::link {
namespace {

/// About half a millisecond of the receiver's time, if the messages are small.
constexpr std::size_t portion_bytes = 64 * std::size_t{1024};
/// A portion that has any message covers no more than this, so that a sparse link lets the log go as it
/// repays.
constexpr Index portion_entries = 32;

}  // namespace

Arrears::Arrears(const Subscribe& subscribe, std::size_t channels)
    : channels_(subscribe.overtakable.begin(), subscribe.overtakable.end()),
      closed_before_(subscribe.closed_before),
      ranges_(subscribe.overtaken) {
  channels_.resize(channels);
  any_channel_ = channels_.any();
}

bool Arrears::defer(Index first, Index through) {
  if (!growing_) {
    if (ranges_.size() >= most_ranges) return false;
    ranges_.push_back({first - 1});
  }
  ranges_.back().through = deferred_through_ = through;
  return changed_ = growing_ = true;
}

std::optional<history::Ranges> Arrears::take_change() {
  return std::exchange(changed_, false) ? std::optional{ranges_} : std::nullopt;
}

bool Arrears::repaid(Index index) {
  repaid_ = index;
  if (index == ranges_.front().through) {
    ranges_.erase(ranges_.begin());
    if (ranges_.empty()) growing_ = false;
  } else if (portion_.size() >= portion_bytes ||
             (!portion_.empty() && index >= ranges_.front().after + portion_entries)) {
    ranges_.front().after = index;
  } else {
    return false;
  }
  return changed_ = true;
}

}  // namespace tw::link
