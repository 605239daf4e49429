#pragma once

// The federations that run both in the simulator and on real processes, with what they must show.

#include "cases/sightings.hpp"

namespace tw::cases {

/// The door sees "OPEN VERDICT". The camera disarms it at every second request.
inline constexpr std::string_view door = R"(
  federate.cockpit = { type = "Source", pin = 1, params.last = 4 }
  federate.camera = { type = "Worker", pin = 2, params = { every = 2, add = 100 } }
  federate.door = { type = "Collector", pin = 0 }
  federate.probe = { type = "Probe", pin = 0 }
  connect = [{ from = "cockpit", to = "door" }, { from = "cockpit", to = "camera" },
             { from = "camera", to = "door" }, { from = "door", to = "probe" }]
)";
inline const Lines door_lines{"0s: 1 -", "100ms: 2 102", "200ms: 3 -", "300ms: 4 104"};

/// Each replica is beside another teller. At 500 ms the withdrawal is covered only if the deposit comes
/// first.
inline constexpr std::string_view replicas = R"(
  federate.deposits = { type = "Source", pin = 0, params = { every = 2, unit = 10, last = 9 } }
  federate.withdrawals = { type = "Source", pin = 1, params = { every = 3, unit = -15, last = 9 } }
  federate.account = { type = "Account", count = 2, pin = { step = 1 } }
  federate.probe = { type = "Probe", count = 2, pin = { step = 1 } }
  connect = [{ from = "deposits", to = "account" }, { from = "withdrawals", to = "account" },
             { from = "account.view", to = "probe" }]
)";
inline const Lines replica_lines{"100ms: 20", "200ms: 20",  "300ms: 60",
                                 "500ms: 30", "700ms: 110", "800ms: 110"};

/// The actuator never waits, and ticks where the sensor's five messages fall.
inline std::string delayed_actuator(std::string_view after) {
  return fmt::format(R"(
    federate.sensor = {{ type = "Source", pin = 1, params.last = 5 }}
    federate.actuator = {{ type = "Actuator", pin = 0, maxwait = "0ms", timers.tick.offset = "{0}" }}
    federate.probe = {{ type = "Probe", pin = 0 }}
    federate.reports = {{ type = "Probe", pin = 0 }}
    connect = [{{ from = "sensor", to = "actuator", after = "{0}" }}, {{ from = "actuator.view", to = "probe" }},
               {{ from = "actuator.late", to = "reports" }}]
  )",
                     after);
}
inline constexpr std::string_view missed_with_5ms = "1 for 5;2 for 105;3 for 205;4 for 305;5 for 405;";

/// A source on node 1 and a receiver on node 0, each with the given keys.
inline std::string one_link(std::string_view source, std::string_view receiver) {
  return fmt::format(R"(
    federate.source = {{ type = "Source", pin = 1, {} }}
    federate.receiver = {{ pin = 0, {} }}
    federate.probe = {{ type = "Probe", pin = 0 }}
    connect = [{{ from = "source", to = "receiver" }}, {{ from = "receiver.view", to = "probe" }}]
  )",
                     source, receiver);
}

/// `fusion` sees "SCAN FRAME".
inline std::string lidar_and_camera(std::string_view fusion) {
  return fmt::format(R"(
    federate.lidar = {{ type = "Source", pin = 1, timers.tick.period = "50ms" }}
    federate.camera = {{ type = "Source", pin = 2 }}
    federate.fusion = {{ pin = 0, {} }}
    federate.probe = {{ type = "Probe", pin = 0 }}
    connect = [{{ from = "lidar", to = "fusion" }}, {{ from = "camera", to = "fusion" }},
               {{ from = "fusion", to = "probe" }}]
  )",
                     fusion);
}
inline constexpr std::string_view switching_fusion =
    R"(type = "Fusion", maxwait = "50ms", maxwait_range = ["0ms", "50ms"])";

/// Workers answer the request plus 10, 20, 30 and 40. The last is alone on node 2. The witness shows when a
/// request reaches node 1.
inline std::string hub_and_workers(std::string_view absent_after, int stop_on = 0) {
  return fmt::format(R"(
    federate.hub = {{ type = "Hub", pin = 0 }}
    federate.probe = {{ type = "Probe", pin = 0 }}
    federate.witness = {{ type = "Collector", pin = 1 }}
    federate.requests = {{ type = "Probe", pin = 1 }}
    connect = [{{ from = "hub.request", to = "worker" }}, {{ from = "worker", to = "hub", absent_after = "{}" }},
               {{ from = "hub.view", to = "probe" }},
               {{ from = "hub.request", to = "witness" }}, {{ from = "witness", to = "requests" }}]
    [federate.worker]
    type = "Worker"
    count = 4
    pin = {{ cycle = [1, 1, 1, 2] }}
    params = {{ add = {{ start = 10, step = 10 }}, stop_on = {} }}
  )",
                     absent_after, stop_on);
}
inline const Lines all_answers{"0s: 11 21 31 41", "200ms: 12 22 32 42", "400ms: 13 23 33 43"};

/// Two tellers pay in 1, 2, 3 and 100, 200, 300. The exact balance reaches the estimate `horizon` later.
inline std::string estimate_and_balance(std::string_view horizon) {
  return fmt::format(R"(
    federate.near = {{ type = "Source", pin = 1, params.last = 3 }}
    federate.far = {{ type = "Source", pin = 2, params = {{ last = 3, unit = 100 }} }}
    federate.estimate = {{ type = "Estimator", pin = 0, maxwait = "30ms", params.horizon = "{0}" }}
    federate.account = {{ type = "Account", pin = 1, complete = true }}
    federate.probe = {{ type = "Probe", pin = 0 }}
    federate.balances = {{ type = "Probe", pin = 1 }}
    connect = [{{ from = "near", to = "estimate.in" }}, {{ from = "far", to = "estimate.in" }},
               {{ from = "near", to = "account" }}, {{ from = "far", to = "account" }},
               {{ from = "account.balance", to = "estimate.truth", after = "{0}" }},
               {{ from = "estimate", to = "probe" }}, {{ from = "account.view", to = "balances" }}]
  )",
                     horizon);
}
inline const Lines exact_balances{"0s: 101", "100ms: 303", "200ms: 606"};

/// One source on each of four nodes, which sends once.
inline constexpr std::string_view four_sources = R"(
  federate.collector = { type = "Collector", pin = 0 }
  federate.probe = { type = "Probe", pin = 0 }
  connect = [{ from = "source", to = "collector" }, { from = "collector", to = "probe" }]
  [federate.source]
  type = "Source"
  count = 4
  pin = { step = 1 }
  timers.tick.period = "0s"
  params.unit = { start = 1, step = 1 }
)";

}  // namespace tw::cases
