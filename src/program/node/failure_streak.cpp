#include "node/failure_streak.hpp"

#include <utility>

namespace tw::node {
namespace {

using namespace std::chrono_literals;

/// Only the time until its last message counts, since a driver may wait long for a device that is dead.
constexpr Duration sound_run = 1min;
/// A device may also have nothing to say. No timeout of a connection takes this long.
constexpr Duration quiet_run = 1h;

}  // namespace

std::optional<Duration> FailureStreak::fail(Duration now) {
  const std::optional<Duration> before = std::exchange(failed_at_, now);
  if (!before || delivered_at_ - *before >= sound_run || now - *before >= quiet_run) return std::nullopt;
  keeps_failing_ = true;
  return 2 * (now - *before) + proving_time;
}

bool FailureStreak::deliver(Duration now) {
  delivered_at_ = now;
  return failed_at_ && now - *failed_at_ >= 2 * sound_run && std::exchange(keeps_failing_, false);
}

}  // namespace tw::node
