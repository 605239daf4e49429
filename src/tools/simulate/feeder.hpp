#pragma once

#include <nlohmann/json.hpp>
#include <unordered_map>

#include "config/json_input.hpp"
#include "simulate/names.hpp"
#include "simulate/simulation.hpp"
#include "tagwarden/client_seat.hpp"

namespace tw::simulate {

/// What a client sends, and when that reaches the node.
struct Arrival : config::Envelope {
  std::optional<Sign> sign;
  std::optional<Time> at;
  std::string pool;  // With one, `port` is the name of a bank in the holder's seat.
  std::string holder;
  std::optional<Bytes> encoded;  // It stands for the value.
};

/// Reads a line of `publish`, which may have "at", "pool" and "holder" too. Throws Error.
Arrival read_arrival(nlohmann::json line);

/// Takes inputs into a simulation's ports, by a node's rules.
class Feeder {
 public:
  Feeder(Simulation& simulation, Names& names) : simulation_(simulation), names_(names) {}

  /// Its `at`, or else its tag's time, or else now. Throws Error if that has passed.
  [[nodiscard]] Time time_of(const Arrival& arrival) const;
  /// It arrives now. Throws Error if a node would refuse it.
  void take(const Arrival& arrival);
  /// The same for a sign-on to a pool.
  Seat take_seat(const Arrival& arrival);

 private:
  struct Inlet : Names::Port {
    std::vector<std::uint32_t> dicts;
  };

  [[nodiscard]] const SeatMembers& seat_of(const Arrival& arrival) const;
  const Inlet& inlet_of(const Arrival& arrival);
  void check_tags(const Inlet& port, const Arrival& arrival) const;
  void publish(const Inlet& port, const Arrival& arrival);

  Simulation& simulation_;
  Names& names_;
  std::unordered_map<std::string, Inlet> inlets_;
};

}  // namespace tw::simulate
