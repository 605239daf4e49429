#pragma once

#include "simulation/allowances.hpp"
#include "simulation/client.hpp"

namespace tw::simulation {

/// Reads one output, with long naps. It is durable if it has a name.
class Subscriber final : public Client {
 public:
  Subscriber(World& world, ShardId shard, SubscriberSpec spec);

  [[nodiscard]] bool satisfied(Index committed) const override {
    return is_guest(spec_) || (cursor_ && cursor_->index > committed);
  }
  void check(const History& history) override;

 private:
  /// One subscription.
  struct Stretch {
    history::Cursor from;
    history::Cursor until;
    bool seeks = false;  // It starts wherever the log still does.
    std::vector<std::pair<Time, protocol::Message>> messages;
  };

  struct Gap {
    Time time{};
    history::Cursor cursor;  // Where it was.
    protocol::Skipped told;
  };

  void on_connected() override;
  void on_reply(const protocol::Reply& reply) override;
  bool on_tick() override;

  void on_subscribed(history::Cursor from);
  void check(const Stretch& stretch, const History& history);
  void check(const Gap& gap, const History& history);
  /// How many of its messages are before the cursor.
  [[nodiscard]] std::ptrdiff_t count_before(history::Cursor cursor, const History& history) const;
  [[nodiscard]] bool durable() const { return !spec_.name.empty(); }
  void fail(const char* checker, const std::string& what);

  SubscriberSpec spec_;
  protocol::Subscribe request_;
  bool subscribed_ = false;
  std::optional<history::Cursor> cursor_;
  history::Cursor acknowledged_;
  std::vector<Stretch> stretches_;
  std::vector<Gap> gaps_;
};

}  // namespace tw::simulation
