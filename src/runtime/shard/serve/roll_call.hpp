#pragma once

#include "protocol/fleet.hpp"
#include "shard/serve/ingress_desk.hpp"
#include "shard/serve/subscriptions.hpp"

namespace tw::shard {

/// One look at who feeds a shard. It reads what the leader has anyway, and asks no client.
class RollCall {
 public:
  RollCall(const LeaderParts& parts, const IngressDesk& ingress, const Subscriptions& subscriptions);

  [[nodiscard]] protocol::Fleet all() const;
  [[nodiscard]] protocol::FleetStanding summary() const;

 private:
  /// A post without its names, which a summary has little use for.
  struct Seen {
    std::uint32_t port = 0;
    const IngressDesk::Caller* caller = nullptr;
    protocol::Attendance state = protocol::Attendance::connected;
    Duration away_for{};
    std::optional<Duration> command_age;
    std::optional<protocol::CommandCounts> commands;
    Time heard_at = Time::min();

    [[nodiscard]] std::uint64_t missed() const { return commands ? commands->late + commands->missing : 0; }
  };

  void look_at(std::span<const std::uint32_t> ports);
  void look_at_vacant(std::uint32_t port);
  /// Each post that is refused is then listed as that alone.
  void look_at_misfits();
  [[nodiscard]] std::string_view vehicle_of(const Seen& seen) const;
  [[nodiscard]] std::optional<protocol::Stages> stages_of_slowest(const Seen& seen) const;
  [[nodiscard]] protocol::Post describe(const Seen& seen) const;

  const LeaderParts& parts_;
  const IngressDesk& ingress_;
  Time now_ = parts_.copy.clock.local();
  std::map<std::uint32_t, Time> commands_by_seat_;  // By its first port.
  std::map<std::uint32_t, Passage> slowest_by_seat_;
  std::map<std::string_view, Time> commands_by_certificate_;
  std::vector<Seen> seen_;
  std::vector<protocol::Post> refused_;
};

}  // namespace tw::shard
