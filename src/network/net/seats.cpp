#include "net/seats.hpp"

#include "base/error.hpp"

namespace tw::net {
namespace {

constexpr std::size_t fewest_for_callers = 64;

std::size_t seats_sharing(const std::shared_ptr<const void>& token) {
  return static_cast<std::size_t>(token.use_count()) - 1;
}

}  // namespace

CallerLimits CallerLimits::within(std::size_t allowed, std::size_t own) {
  if (allowed < own + fewest_for_callers) {
    throw Error(
        "this process may open {} files, and needs at least {} for its logs, peers and callers. Raise the "
        "hard "
        "limit, which is LimitNOFILE in a systemd unit and `ulimit -Hn` in a shell",
        allowed, own + fewest_for_callers);
  }
  // Nobody can tell what sinks and drivers will open, so callers never get over half.
  const std::size_t share = std::min(allowed - own, allowed / 2);
  const std::size_t handshakes = std::min(CallerLimits{}.handshakes, share / 4);
  return {handshakes, share - handshakes};
}

Seat Seats::take(const std::string& holder, bool privileged) {
  std::shared_ptr<const void>& own = taken_by_[holder];
  if (!own) own = std::make_shared<char>();
  const std::size_t kept_back = privileged ? 0 : count_ / 8;
  if (seats_sharing(taken_) + kept_back + seats_sharing(own) >= count_) return {};
  return {taken_, own};
}

}  // namespace tw::net
