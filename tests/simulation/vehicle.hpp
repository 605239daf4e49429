#pragma once

#include "simulation/publisher.hpp"

namespace tw::simulation {

/// A publisher that parks, is forced off, and signs on again. Some are wrecked, and fall silent for good.
class Vehicle final : public Publisher {
 public:
  Vehicle(World& world, ShardId shard, std::uint32_t port, std::string session);

  [[nodiscard]] bool is_wrecked() const { return stage_ == Stage::wrecked; }
  [[nodiscard]] std::uint32_t port() const { return port_; }
  void check(const History& history) override;

 private:
  enum class Stage : std::uint8_t { driving, parked, signing_on, wrecked };

  void on_reply(const protocol::Reply& reply) override;
  bool on_tick() override;
  void compose() override;
  void sign(Sign sign);

  Stage stage_ = Stage::driving;
  bool will_be_wrecked_;
  std::size_t forced_ = 0;  // How often it has been told so.
};

/// Forces a vehicle off now and then, and once more after it is wrecked.
class Dispatcher final : public Client {
 public:
  Dispatcher(World& world, const Vehicle& vehicle);

  [[nodiscard]] bool satisfied(Index /*committed*/) const override { return !wanted_; }
  void check(const History& history) override;

 private:
  struct Confirmed {
    history::Tenure tenure;
    Time at{};
  };

  void on_connected() override {}
  void on_reply(const protocol::Reply& reply) override;
  bool on_tick() override;

  const Vehicle& vehicle_;
  bool wanted_ = false;
  bool knows_of_wreck_ = false;
  std::vector<Confirmed> confirmed_;
};

}  // namespace tw::simulation
