#pragma once

#include "link/messages.hpp"
#include "simulation/world.hpp"

namespace tw::simulation {

/// Works out from the frames alone when each leader had heard how far its inputs were known.
class HeardFrontiers {
 public:
  explicit HeardFrontiers(World& world);

  /// The true time by which the shard's leader of that epoch surely knew every inbound channel up to `tag`,
  /// or `forever`.
  [[nodiscard]] Time all_known_at(const ShardSpec& shard, link::Epoch epoch, Tag tag) const;

 private:
  struct Heard {
    Time time{};
    Tag frontier;
  };
  struct Session {
    std::uint64_t serial = 0;
    bool broken = false;  // A parcel was missed, or messages were overtaken.
    std::vector<std::pair<std::uint32_t, Heard>> unconfirmed;
  };

  void on_parcel(ShardId to, ShardId from, const link::Parcel& parcel);
  /// It shows that the receiver had not given the session up.
  void on_ack(ShardId to, ShardId from, link::SessionId id);

  World& world_;
  std::map<std::tuple<ShardId, ShardId, link::SessionId>, Session> sessions_;
  /// By receiver, its epoch, sender and place in the link. Frontiers ascend.
  std::map<std::tuple<ShardId, link::Epoch, ShardId, std::uint32_t>, std::vector<Heard>> heard_;
};

}  // namespace tw::simulation
