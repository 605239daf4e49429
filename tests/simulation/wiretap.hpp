#pragma once

#include "link/messages.hpp"
#include "simulation/milestones.hpp"

namespace tw::simulation {

/// Records all that shards tell each other, to hold it against their final histories.
class Wiretap {
 public:
  explicit Wiretap(World& world);
  void check(const std::vector<History>& histories);

 private:
  struct Claim {
    Time time{};
    ShardId shard = 0;
    Channel channel = 0;
    Tag tag;
    Index through = 0;
    Index furthest = 0;  // Counting the entries of which some messages have gone ahead.
    Term term = 0;
    std::optional<std::uint64_t> content;  // Without it, `tag` is a frontier.
    std::optional<Tag> last_message;       // The latest that the link has carried on this channel so far.
  };
  /// A parcel with messages.
  struct Carried {
    Index earliest = 0;  // One of them is from this entry or before it.
    Index through = 0;
    Index ahead = 0;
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
  void check(const Claim& claim, const History& history, const Milestones& milestones);
  void count_backlogs(const std::vector<History>& histories);
  void check_receipts(const ShardSpec& shard, const History& history);

  World& world_;
  std::vector<Claim> claims_;
  std::vector<Receipt> receipts_;
  /// By sender, receiver and channel.
  std::map<std::tuple<ShardId, ShardId, Channel>, std::optional<Tag>> last_messages_;
  /// Sender, receiver, session and the sender's epoch.
  using Session = std::tuple<ShardId, ShardId, link::SessionId, link::Epoch>;
  std::map<Session, std::vector<Carried>> carried_;
  std::map<Session, std::uint64_t> unbroken_serials_;  // Every parcel up to this one was heard.
};

}  // namespace tw::simulation
