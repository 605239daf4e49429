// Hosts many vehicles in one process. Each has its own certificate, sockets and session, and they share
// threads. It reads their orders from standard input, runs until SIGTERM, and then prints what they did.

#include <sys/resource.h>

#include <csignal>
#include <future>
#include <list>
#include <span>

#include "../gateway/figures.hpp"
#include "vehicle.hpp"

namespace port {
namespace {

using gateway::Orders;
using Vehicles = std::vector<std::unique_ptr<Vehicle>>;

constexpr std::size_t vehicles_on_thread = 32;
constexpr tw::BadRadio port_radio{.delay = 2ms, .jitter = 1ms, .loss = 0.01};

std::atomic<bool> ending = false;

/// Each vehicle gets to work as soon as it has connected.
Vehicles drive(std::span<const Orders> fleet, tw::BadRadio radio) try {
  const tw::ClientThread thread;
  std::list<std::future<std::unique_ptr<Vehicle>>> connecting;
  for (const Orders& orders : fleet)
    connecting.push_back(
        std::async(std::launch::async, [&] { return std::make_unique<Vehicle>(orders, thread, radio); }));
  Vehicles vehicles;
  while (!ending) {
    std::erase_if(connecting, [&](auto& vehicle) {
      if (vehicle.wait_for(0s) != std::future_status::ready) return false;
      vehicles.push_back(vehicle.get());
      return true;
    });
    const tw::Duration now = tw::boot_time();
    for (const auto& vehicle : vehicles) vehicle->step(now);
    std::this_thread::sleep_for(now + 1ms - tw::boot_time());
  }
  if (connecting.empty()) return vehicles;
  // They would wait for good, now that the nodes are gone.
  std::cerr << connecting.size() << " vehicles never got to work\n";
  std::_Exit(1);
} catch (...) {
  ending = true;
  throw;
}

nlohmann::ordered_json run(const nlohmann::json& given) {
  const std::vector<Orders> fleet = given.at("vehicles");
  const tw::BadRadio radio = given.at("radio") ? port_radio : tw::BadRadio{};
  const auto began = std::chrono::steady_clock::now();
  std::vector<std::future<Vehicles>> threads;
  for (std::span rest = fleet; !rest.empty();) {
    const std::size_t count = std::min(rest.size(), vehicles_on_thread);
    threads.push_back(std::async(std::launch::async, drive, rest.first(count), radio));
    rest = rest.subspan(count);
  }
  Vehicles vehicles;
  for (auto& thread : threads) std::ranges::move(thread.get(), std::back_inserter(vehicles));

  gateway::Figures figures;
  for (const auto& vehicle : vehicles) figures.add(vehicle->uplink(), vehicle->drive());
  return figures.as_json(std::chrono::steady_clock::now() - began);
}

}  // namespace
}  // namespace port

int main() try {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  std::signal(SIGTERM, [](int) { port::ending = true; });
  std::cout << port::run(nlohmann::json::parse(std::cin)) << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
