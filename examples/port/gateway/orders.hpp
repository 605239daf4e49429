#pragma once

// What the driver tells one gateway, as JSON.

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace port::gateway {

struct Machine {
  std::uint32_t number = 0;
  std::uint32_t zone = 0;
  std::uint32_t ahead = 0;
  std::int64_t phase_ns = 0;
  std::int64_t lidar_phase_ns = 0;
  std::int64_t radar_phase_ns = 0;
};

/// A fault: for a while, these sensors send each reading long after its tag. Times count from the run's
/// start.
struct LateFeed {
  std::string ports;
  std::int64_t from_ns = 0;
  std::int64_t until_ns = 0;
  std::int64_t delay_ns = 0;
};

struct Orders {
  std::string session;
  std::vector<std::string> addresses;
  std::string identity;
  std::string data;
  std::uint64_t seed = 0;
  std::vector<Machine> machines;  // Their numbers are consecutive.
  std::vector<LateFeed> late;
  std::int64_t deadline_ns = 0;

  /// The pattern for this gateway's members of a bank.
  [[nodiscard]] std::string own(const std::string& bank) const {
    return bank + '[' + std::to_string(machines.front().number) + ".." +
           std::to_string(machines.back().number) + ']';
  }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Machine, number, zone, ahead, phase_ns, lidar_phase_ns, radar_phase_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LateFeed, ports, from_ns, until_ns, delay_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Orders, session, addresses, identity, data, seed, machines, late,
                                   deadline_ns)

}  // namespace port::gateway
