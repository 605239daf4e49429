#pragma once

#include "simulation/client.hpp"

namespace tw::simulation {

/// Takes a seat of the shard's pool, feeds its ports, reads its outputs, and leaves. It reboots, falls
/// silent, goes on with tenures that are over, and now and then forces another holder off. Every
/// other one is a roamer on a bad radio, which sends readings and gets commands.
class Rider final : public Client {
 public:
  Rider(World& world, ShardId shard, std::uint32_t number, std::uint32_t riders);

  [[nodiscard]] bool satisfied(Index /*committed*/) const override { return true; }
  void check(const History& history) override;

 private:
  struct Message {
    std::uint32_t port = 0;
    Tag since;
    Time saved_at = forever;
  };
  struct Command {
    Channel channel = 0;
    Tag tag;
    std::size_t seat = 0;  // In `seats_`.
    std::uint64_t content = 0;
    Time came_at{};
  };

  void on_connected() override;
  void on_reply(const protocol::Reply& reply) override;
  bool on_tick() override;

  /// Forgets all but its name.
  void reboot();
  void sit(const Seat& seat);
  void subscribe();
  void compose();
  void send_items();
  void check_commands(const History& history);
  void note_saved(std::uint64_t through);
  [[nodiscard]] const ShardSpec& spec() const { return world_.shards()[shard()]; }

  std::string name_;
  std::uint32_t riders_;
  std::uint32_t boots_ = 0;
  Time silent_until_{};
  std::optional<Seat> seat_;
  std::map<std::uint32_t, Tag> floors_;  // Of the seat's ports.
  std::vector<Channel> channels_;
  std::optional<history::Cursor> cursor_;
  bool is_leaving_ = false;
  bool is_open_ = false;
  bool has_asked_ = false;
  std::vector<protocol::PublishItem> items_;
  std::size_t sent_ = 0;
  std::size_t saved_ = 0;
  std::map<std::uint64_t, Message> messages_;  // By fingerprint.
  std::vector<Command> commands_;
  std::vector<Seat> seats_;  // All that it was given.
};

/// No holder finds anything of the one before it in a seat's federates.
void check_fresh_starts(World& world, const ShardSpec& shard, const History& history);
/// What a seat's members send each other, replies aside, takes effect before its reader's last step, unless
/// that is made by a timeout.
void check_last_steps(World& world, const ShardSpec& shard, const History& history);
/// A message that comes after its holder's last step is recorded as tardy, and reaches no handler.
void check_late_for_past_holders(World& world, const ShardSpec& shard, const History& history, bool stopped);

}  // namespace tw::simulation
