// The port's traffic with none of Tagwarden, to show what some hosts and their network can do at best.
// It has no cipher, no surge and no faults, and prints this host's counts as lines of JSON.

#include <sys/resource.h>

#include <fstream>
#include <future>
#include <iostream>

#include "leader.hpp"
#include "squad.hpp"
#include "stages.hpp"

namespace probe {
namespace {

void run_node(const Shape& shape, const Run& run, std::size_t node, const std::filesystem::path& folder) {
  for (const std::size_t follower : {0, 1})
    std::thread{follow, std::cref(shape), node, follower, LogFile{folder / "probe.log"}}.detach();
  if (!shape.fleet.empty()) {
    static Leader leader{shape, run, node, LogFile{folder / "probe.log"}};
    std::cout << leader.lead() << '\n';
  } else if (std::ranges::count(shape.stages, node, &Stage::node) > 0) {
    static Stages stages{shape, run, node, LogFile{folder / "probe.log"}};
    std::cout << stages.lead() << '\n';
  } else {
    std::this_thread::sleep_until(run.origin + std::chrono::microseconds{run.end + overtime});
  }
}

void run_fleet(const Shape& shape, const Run& run, std::size_t host) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  std::deque<Squad> squads;
  for (std::size_t vehicle = host; vehicle < shape.vehicles.size(); vehicle += shape.fleet.size())
    (squads.empty() || squads.back().is_full() ? squads.emplace_back(shape, run) : squads.back())
        .add(vehicle);
  std::vector<std::future<Counts>> counts;
  counts.reserve(squads.size());
  for (Squad& squad : squads) counts.push_back(std::async(std::launch::async, &Squad::drive, &squad));
  for (std::future<Counts>& each : counts) std::cout << nlohmann::json(each.get()) << '\n';
}

std::size_t place_of(const std::string& host, const std::vector<std::string>& hosts) {
  return std::ranges::find(hosts, host) - hosts.begin();
}

}  // namespace
}  // namespace probe

int main(int count, char** words) try {
  using namespace probe;
  if (count != 6) throw std::runtime_error("Usage: port_probe SHAPE HOST FOLDER ORIGIN SECONDS");
  // Threads use these until the process ends.
  static const Shape shape = nlohmann::json::parse(std::ifstream{words[1]});
  static const Run run{std::chrono::system_clock::from_time_t(std::stoll(words[4])),
                       warm_up + std::stoll(words[5]) * 1'000'000};
  if (const std::size_t node = place_of(words[2], shape.nodes); node < shape.nodes.size()) {
    run_node(shape, run, node, words[3]);
  } else if (const std::size_t host = place_of(words[2], shape.fleet); host < shape.fleet.size()) {
    run_fleet(shape, run, host);
  } else {
    throw std::runtime_error(std::string{"the shape has no host "} + words[2]);
  }
  std::cout.flush();
  std::_Exit(0);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  std::_Exit(1);
}
