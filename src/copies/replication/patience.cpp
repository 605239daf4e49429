#include "replication/patience.hpp"

#include <algorithm>
#include <array>

namespace tw::replication {
namespace {

constexpr Duration remembered_for = std::chrono::seconds{10};
constexpr Duration longest_timeout = std::chrono::seconds{1};
constexpr std::size_t silences_that_make_a_habit = 3;
/// A silence of more timeouts than this was an outage, and the next one should be met as quickly.
constexpr int outage_after = 4;

}  // namespace

void Patience::note_silence(Duration lasted, Duration now) {
  if (lasted <= usual_ || lasted > outage_after * timeout_) return;
  silences_.push_back({lasted, now});
  reconsider();
}

void Patience::forget_old_silences(Duration now) {
  while (!silences_.empty() && now - silences_.front().ended_at > remembered_for) {
    silences_.pop_front();
    reconsider();
  }
}

void Patience::reconsider() {
  std::array<Silence, silences_that_make_a_habit> longest{};
  std::ranges::partial_sort_copy(silences_, longest, std::greater{}, &Silence::lasted, &Silence::lasted);
  timeout_ = std::max(usual_, std::min(2 * longest.back().lasted, longest_timeout));
}

}  // namespace tw::replication
