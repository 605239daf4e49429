#pragma once

#include "sim/radio.hpp"
#include "simulation/chronicle.hpp"

namespace tw::simulation {

/// A client of one shard. It looks for the leader by itself, and again after any silence.
class Client {
 public:
  Client(World& world, ShardId shard, Duration period, bool has_radio = false);
  virtual ~Client() = default;

  /// Once the faults have ended: whether it has all that it is owed.
  [[nodiscard]] virtual bool satisfied(Index committed) const = 0;
  virtual void check(const History& history) = 0;
  [[nodiscard]] ShardId shard() const { return shard_; }

 protected:
  virtual void on_connected() = 0;
  virtual void on_reply(const protocol::Reply& reply) = 0;
  /// Returns whether an answer is due.
  virtual bool on_tick() = 0;

  void send(const protocol::Request& request) { send_frame(to_bytes(request)); }
  void send_frame(Bytes frame);
  /// Hangs up, and calls again after that long.
  void rest(Duration duration);
  [[nodiscard]] bool connected() const { return connection_ || radio_; }
  [[nodiscard]] bool has_radio() const { return air_.has_value(); }
  bool misbehaves(std::size_t one_in) { return world_.troubled && world_.dice.one_in(one_in); }

  World& world_;

 private:
  void tick();
  void connect();
  void vary_air();

  ShardId shard_;
  Duration period_;
  std::optional<shard::ClientId> connection_;
  std::optional<sim::Fabric> air_;
  std::shared_ptr<sim::Radio> radio_;  // In place of a connection, if it has air.
  std::uint64_t calls_ = 0;
  NodeId hint_;
  Time rests_until_ = Time::min();
  Time heard_at_{};
};

/// Publishers for every ingress port, every durable subscriber, and some plain ones.
std::vector<std::unique_ptr<Client>> make_clients(World& world);

}  // namespace tw::simulation
