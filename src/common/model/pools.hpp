#pragma once

#include <map>

#include "model/shard_spec.hpp"

namespace tw {

/// Positions in ShardSpec::federates.
struct SeatMembers {
  std::vector<std::uint32_t> ports;  // Never empty.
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
  /// Null unless the federate is in a seat.
  [[nodiscard]] const SeatMembers* seat_of(std::uint32_t federate) const {
    return federate < seat_of_.size() ? seat_of_[federate] : nullptr;
  }

 private:
  std::map<std::string, std::vector<SeatMembers>> pools_;
  std::vector<const SeatMembers*> seat_of_;
};

}  // namespace tw
