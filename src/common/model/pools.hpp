#pragma once

#include <algorithm>
#include <map>

#include "model/shard_spec.hpp"

namespace tw {

/// Positions in ShardSpec::federates.
struct SeatMembers {
  std::vector<std::uint32_t> ports;  // Only a spare's seat has none.
  std::vector<std::uint32_t> federates;

  [[nodiscard]] std::vector<std::uint32_t> all() const {
    std::vector<std::uint32_t> members = ports;
    members.insert(members.end(), federates.begin(), federates.end());
    return members;
  }
};

/// A shard's seats, looked up by pool or by member.
class Pools {
 public:
  explicit Pools(const ShardSpec& shard);
  Pools(Pools&&) = default;

  [[nodiscard]] const std::map<std::string, std::vector<SeatMembers>>& by_name() const { return pools_; }
  /// A seat for each federate that was planned as a spare.
  [[nodiscard]] const std::vector<SeatMembers>& spares() const { return spares_; }
  [[nodiscard]] bool has_seats() const { return !seat_of_.empty(); }
  /// Null unless the federate is in a seat.
  [[nodiscard]] const SeatMembers* seat_of(std::uint32_t federate) const {
    return federate < seat_of_.size() ? seat_of_[federate] : nullptr;
  }
  /// Whether the sender is in the reader's seat, and is no port.
  [[nodiscard]] bool is_seat_mate(std::uint32_t sender, std::uint32_t reader) const {
    const SeatMembers* seat = seat_of(reader);
    return seat != nullptr && std::ranges::count(seat->federates, sender) > 0;
  }
  /// See `long_silence`. `progress_of` gives a port's.
  [[nodiscard]] bool is_long_silent(const ShardSpec& shard, std::uint32_t sender, Time event,
                                    const auto& progress_of) const {
    const auto is_silent = [&](std::uint32_t port) {
      return shard.federates[port].ingress.client_tags && later_by(progress_of(port), long_silence) < event;
    };
    const SeatMembers* seat = seat_of(sender);
    if (seat == nullptr || seat->ports.empty()) return false;
    return std::ranges::count(seat->ports, sender) > 0 ? is_silent(sender)
                                                       : std::ranges::all_of(seat->ports, is_silent);
  }

 private:
  std::map<std::string, std::vector<SeatMembers>> pools_;
  std::vector<SeatMembers> spares_;
  std::vector<const SeatMembers*> seat_of_;
};

}  // namespace tw
