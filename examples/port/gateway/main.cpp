// A vehicle gateway: the sensors and drives of some machines, outside the federation, on the client library.
// It reads its orders from standard input, runs until SIGTERM, and then prints what it did.

#include <csignal>
#include <future>
#include <iostream>

#include "figures.hpp"

namespace port::gateway {
namespace {

std::atomic<bool> ending = false;

nlohmann::ordered_json run(const Orders& orders) {
  tw::Client client(orders.addresses, {.timeout = tw::forever, .identity = orders.identity});
  Drives drives(client, orders);
  Uplink uplink(client, orders);
  std::signal(SIGTERM, [](int) { ending = true; });
  const auto began = std::chrono::steady_clock::now();

  const auto until_the_end = [](auto step) {
    return std::async(std::launch::async, [step] {
      try {
        while (!ending) step();
      } catch (...) {
        ending = true;
        throw;
      }
    });
  };
  auto driving = until_the_end([&] { drives.obey_next(100ms); });
  until_the_end([&] {
    const tw::Time wake = uplink.send_due(client.now());
    std::this_thread::sleep_for(wake - client.now());
  }).get();
  driving.get();

  Figures figures;
  figures.add(uplink, drives);
  return figures.as_json(std::chrono::steady_clock::now() - began);
}

}  // namespace
}  // namespace port::gateway

int main() try {
  std::cout << port::gateway::run(nlohmann::json::parse(std::cin)) << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
