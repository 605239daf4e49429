#pragma once

#include "link/messages.hpp"
#include "simulation/chronicle.hpp"

namespace tw::simulation {

/// Records all that shards tell each other, to hold it against their final histories.
class Wiretap {
 public:
  explicit Wiretap(World& world);
  void check(const std::vector<History>& histories);
  /// When the receiver last said that it was full, and could not hold the sender's link.
  [[nodiscard]] Time last_fenced(ShardId receiver, ShardId sender) const;

 private:
  struct Claim {
    Time time{};
    ShardId shard = 0;
    Channel channel = 0;
    Tag tag;
    Index through = 0;
    Term term = 0;
    std::optional<std::uint64_t> content;  // Without it, `tag` is a frontier.
  };
  struct Carried {
    Index through = 0;
    Term term = 0;
  };
  struct Receipt {
    Time time{};
    ShardId shard = 0;
    ShardId sender = 0;
    Index position = 0;
    std::optional<Carried> cleared;  // The last parcel with messages that it lets the sender forget.
  };

  void hear(ByteView frame);
  static std::optional<Carried> last_cleared(const std::vector<Carried>& parcels, Index clear);
  void check(const Claim& claim, const History& history);
  void count_backlogs(const std::vector<History>& histories);
  void check_receipts(const ShardSpec& shard, const History& history);

  World& world_;
  std::vector<Claim> claims_;
  std::vector<Receipt> receipts_;
  std::map<std::pair<ShardId, ShardId>, Time> fenced_at_;
  /// By sender, receiver, session and the sender's epoch.
  std::map<std::tuple<ShardId, ShardId, link::SessionId, link::Epoch>, std::vector<Carried>> carried_;
};

}  // namespace tw::simulation
