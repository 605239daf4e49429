// Hosts many vehicles in one process. Each has its own certificate, sockets and sessions, and they share
// threads. Standard input has lines of JSON: first the terminal, and then vehicles to commission or retire.
// It prints the origin of the tags, the name of each that has left, and when the input ends, what they all
// did.

#include <sys/resource.h>

#include <list>

#include "hosted.hpp"

namespace port {
namespace {

/// Vehicles that share their threads. Each gets to work as soon as it has connected.
class Squad {
 public:
  [[nodiscard]] bool is_full() const { return connecting_.size() == bells_.size(); }

  void commission(const Terminal& terminal, const Duty& duty) {
    connecting_.emplace_back([this, &terminal, duty, &bell = bells_.at(connecting_.size())] {
      auto vehicle = std::make_unique<Hosted>(terminal, duty, thread_, decisions_, bell);
      const std::scoped_lock lock(billing_, driving_);
      if (connected_++ == 0) tell_driver({{"origin", vehicle->origin()}});
      vehicle->retire(retirements_);
      vehicles_.push_back({std::move(vehicle), &bell});
    });
  }

  void retire(const std::map<std::string, tw::Time>& times) {
    const std::scoped_lock lock(billing_, driving_);
    retirements_.insert(times.begin(), times.end());
    for (const auto& [vehicle, bell] : vehicles_) vehicle->retire(times);
  }

  void stop() {
    driver_.request_stop();
    clerk_.request_stop();
  }

  void sum_up(Figures& figures, DecisionCounts& all) {
    driver_.join();
    clerk_.join();
    const std::scoped_lock lock(driving_);
    for (const auto& [vehicle, bell] : vehicles_) vehicle->sum_up(figures_);
    for (const auto& [name, count] : figures_) figures[name] += count;
    figures["never_connected"] += connecting_.size() - connected_;
    for (const auto& [number, own] : decisions_) {
      Decisions& sum = all[number];
      sum = {sum.on_time + own.on_time, sum.received + own.received, sum.commands + own.commands};
    }
  }

 private:
  struct Member {
    std::unique_ptr<Hosted> vehicle;
    Bell* bell = nullptr;
  };

  std::jthread every(tw::Duration period, void (Squad::*step)()) {
    return std::jthread{[this, period, step](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const tw::Duration began = tw::boot_time();
        (this->*step)();
        std::this_thread::sleep_for(began + period - tw::boot_time());
      }
    }};
  }

  void drive() {
    const std::scoped_lock lock(driving_);
    if (vehicles_.empty()) return;
    const tw::Time now = vehicles_.front().vehicle->now();
    for (const auto& [vehicle, bell] : vehicles_) {
      if (!bell->has_commands && now < bell->next_reading) continue;
      bell->has_commands = false;
      vehicle->drive(now);
      bell->next_reading = std::min(vehicle->next_reading(), now + tick);
    }
  }

  void bill() {
    const std::scoped_lock lock(billing_);
    for (auto next = vehicles_.begin(); next != vehicles_.end();) {
      if (!next->vehicle->bill(next->vehicle->now())) {
        ++next;
        continue;
      }
      std::unique_lock pause(driving_);
      const std::unique_ptr<Hosted> retired = std::move(next->vehicle);
      next = vehicles_.erase(next);
      retired->sum_up(figures_);
      pause.unlock();
      tell_driver({{"left", retired->name()}});
    }
  }

  std::array<Bell, 48> bells_;
  tw::ClientThread thread_;
  DecisionCounts decisions_;
  Figures figures_;
  std::size_t connected_ = 0;
  // A change of the vehicles or their duties takes both.
  std::mutex driving_;
  std::mutex billing_;
  std::vector<Member> vehicles_;
  std::map<std::string, tw::Time> retirements_;
  std::vector<std::jthread> connecting_;
  std::jthread driver_ = every(1ms, &Squad::drive);
  std::jthread clerk_ = every(100ms, &Squad::bill);
};

void serve(const Terminal& terminal, std::list<Squad>& squads) {
  for (std::string line; std::getline(std::cin, line);) {
    const auto order = nlohmann::json::parse(line);
    if (order.contains("retire")) {
      for (Squad& squad : squads) squad.retire(order.at("retire"));
    } else {
      (squads.empty() || squads.back().is_full() ? squads.emplace_back() : squads.back())
          .commission(terminal, order.at("commission"));
    }
  }
}

nlohmann::json sum_up(std::list<Squad>& squads) {
  Figures figures;
  DecisionCounts decisions;
  for (Squad& squad : squads) squad.stop();
  for (Squad& squad : squads) squad.sum_up(figures, decisions);
  nlohmann::json all{{"figures", figures}, {"decisions", nlohmann::json::array()}};
  for (const auto& [number, got] : decisions)
    all["decisions"].push_back({number, got.on_time, got.received, got.commands});
  return all;
}

}  // namespace
}  // namespace port

int main() try {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  std::string line;
  std::getline(std::cin, line);
  const port::Terminal terminal = nlohmann::json::parse(line);
  std::list<port::Squad> squads;
  port::serve(terminal, squads);
  port::tell_driver(port::sum_up(squads));
  std::_Exit(0);  // The nodes are gone, and each vehicle would wait to take its leave of them.
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
