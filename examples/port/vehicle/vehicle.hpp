#pragma once

// The whole program of one machine. It sends its readings to each zone that it touches, obeys their brake
// commands or stops, and spools its moves for billing.

#include <tagwarden/client_roamer.hpp>
#include <tagwarden/client_spool.hpp>

#include "machine.hpp"

namespace port {

class Vehicle {
 public:
  /// It stands in its zone `here`. `watching` has only what watches the roamer.
  Vehicle(const tw::Client& client, Hardware& machine, std::size_t here, tw::RoamerOptions watching)
      : machine_(machine),
        here_(here),
        roamer_(client, complete(std::move(watching)), stricter,
                [this](const Brake& brake) { machine_.brakes.apply(brake); }),
        moves_({.file = duty_.spool,
                .port = "move",
                .pool = pool("shift", duty_.tally),
                .holder = duty_.name,
                .progress_every = 500ms},
               [client] { return client; }) {
    machine_.spreader.pass_over(moves_.taken());
  }

  /// Call it for each pose, and when commands have come. It waits for nothing.
  void drive(tw::Time now) {
    if (machine_.pose.next() <= now) {
      steer(now);
      // A track waits only for its pose, so the other readings go in the same packet.
      roamer_.together([&] {
        send(lidar_, machine_.lidar, machine_.reached("lidar", now),
             [&](tw::Time at) { return machine_.scan(at, surge()); });
        send(radar_, machine_.radar, machine_.reached("radar", now),
             [&](tw::Time at) { return machine_.echoes(at); });
        send(pose_, machine_.pose, machine_.reached("pose", now),
             [&](tw::Time at) { return machine_.fix(at); });
      });
    }
    roamer_.poll();
  }

  /// Call it a few times a second, from another thread, since it waits for the disk.
  void bill(tw::Time now) {
    while (const auto move = machine_.spreader.take(machine_.reached("move", now))) {
#ifdef PORT_GROWN
      moves_.publish({.move = *move, .seal = ~move->container});
#else
      moves_.publish({*move});
#endif
      shift_ = tw::Sign::on;
    }
    const tw::Sign sign = sign_at(now);
    if (std::exchange(shift_, sign) != sign) sign == tw::Sign::on ? moves_.sign_on() : moves_.sign_off(sign);
  }

  [[nodiscard]] const tw::RawRoamer& roamer() const { return roamer_; }
  tw::RawSpool& spool() { return moves_; }
  [[nodiscard]] std::uint64_t readings() const { return readings_; }
  [[nodiscard]] std::uint64_t crossings() const { return crossings_; }

 private:
  static std::string pool(const std::string& name, std::uint32_t number) {
    return name + '[' + std::to_string(number) + ']';
  }
  static Brake stricter(const Brake& one, const Brake& other) {
    return one.force_permille < other.force_permille ? other : one;
  }

  tw::RoamerOptions complete(tw::RoamerOptions options) {
    options.holder = duty_.name;
    options.commands = "guard.brake";
    options.schedule = {.period = tick, .deadline = duty_.deadline};
    options.fail_safe = [this] { machine_.brakes.stop(); };
    // The simulated brakes end with this process. Real ones need a `write` or a `command`, or a watchdog.
    options.has_own_watchdog = true;
    return options;
  }

  [[nodiscard]] std::uint32_t surge() const { return duty_.surges.at(here_); }
  [[nodiscard]] tw::Sign sign_at(tw::Time now) const {
    return duty_.is_switched_on(now) ? tw::Sign::on
           : now >= duty_.retired    ? tw::Sign::left
                                     : tw::Sign::parked;
  }

  /// It gives up a zone only once it is across the border, which it enters only once the next zone counts.
  void steer(tw::Time now) {
    if (const tw::Sign why = sign_at(now); why != tw::Sign::on) {
      machine_.brakes.park();
      return roamer_.stay_in({}, why);
    }
    const std::size_t goal = duty_.goal(now);
    if (goal != here_ && roamer_.counts(zones_.at(goal)) && !duty_.crossing.is_on(now)) {
      here_ = goal;
      ++crossings_;
    }
    roamer_.stay_in(goal == here_ ? std::span{zones_}.subspan(here_, 1) : zones_);
  }

  template <class T>
  void send(tw::RoamingPort<T> port, Sensor& sensor, tw::Time until, const auto& read) {
    // Otherwise the zone would wait for its first reading.
    if (sensor.skip_to(until - 1s)) roamer_.advance(port, tw::Tag{sensor.next()});
    for (; sensor.next() <= until; readings_ += roamer_.is_signed_off() ? 0 : 1) {
      const tw::Time taken = sensor.take(surge());
      roamer_.publish(port, read(taken), tw::Tag{taken}, tw::Tag{sensor.next()});
    }
  }

  Hardware& machine_;
  const Duty& duty_ = machine_.duty;
  const std::array<std::string, 2> zones_{pool("near", duty_.zones[0]), pool("near", duty_.zones[1])};
  std::size_t here_;
  tw::Roamer<Brake> roamer_;
  tw::RoamingPort<LayeredScan> lidar_ = roamer_.port<LayeredScan>("lidar");
  tw::RoamingPort<Echoes> radar_ = roamer_.port<Echoes>("radar");
  tw::RoamingPort<Fix> pose_ = roamer_.port<Fix>("pose");
  tw::Spool<SpooledMove> moves_;
  std::optional<tw::Sign> shift_;  // What the spool was last asked for.
  std::uint64_t readings_ = 0;
  std::uint64_t crossings_ = 0;
};

}  // namespace port
