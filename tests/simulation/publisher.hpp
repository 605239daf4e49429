#pragma once

#include "simulation/client.hpp"

namespace tw::simulation {

/// Feeds one ingress port, and resends freely. No two of its messages are alike.
class Publisher : public Client {
 public:
  Publisher(World& world, ShardId shard, std::uint32_t port, std::string session);

  [[nodiscard]] bool satisfied(Index /*committed*/) const override {
    return saved_at_.size() >= last_message_;
  }
  void check(const History& history) override;

 protected:
  void on_connected() override;
  void on_reply(const protocol::Reply& reply) override;
  bool on_tick() override;

  virtual void compose();
  void flush();
  void note_refusal();
  /// Sends no message from that place on.
  void give_up_from(std::size_t place, bool keeps_promises);
  void note_saved(std::uint64_t through);

  std::uint32_t port_;
  const FederateSpec& spec_;
  std::string session_;
  Duration lateness_;  // Of its tags, if it gives them.
  bool will_end_;
  std::optional<Index> refused_at_;  // The end of the log at its first refusal after the faults.
  bool hopeless_ = false;
  std::vector<std::uint64_t> dropped_;  // Fingerprints of the messages that it gave up on.
  Tag floor_;
  std::vector<protocol::PublishItem> items_;
  std::size_t last_message_ = 0;
  std::vector<Time> saved_at_;  // When it was first told so of each item.
  std::map<std::uint64_t, Tag> told_tags_;
  std::optional<std::size_t> sent_;  // Set while the session is open.
};

}  // namespace tw::simulation
