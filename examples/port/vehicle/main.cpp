// Hosts many vehicles in one process. Each has its own certificate, sockets and sessions, and they share
// threads. Standard input has lines of JSON: first the terminal, and then vehicles to commission or retire.
// It prints the origin of the tags, the name of each that has left, and when the input ends, what they all
// did.

#include <sys/resource.h>

#include <deque>
#include <list>

#include "hosted.hpp"

namespace port {
namespace {

/// Vehicles that share a thread. Each gets to work as soon as it has connected.
class Squad {
 public:
  // Otherwise the nodes' threads on this host would take its processor, even while others are idle.
  Squad() { std::ignore = thread_.make_realtime(); }

  /// Each turn of a thread has a price of its own, so it takes as many as keep it about half busy.
  [[nodiscard]] bool is_full() const { return load_ >= 200; }

  void commission(const Terminal& terminal, const Duty& duty) {
    const std::scoped_lock adding(billing_, driving_);
    load_ += duty.peak_load();
    Member& member = members_.emplace_back(*this);
    member.connecting = std::jthread{[this, &terminal, duty, &member] {
      Hosted* const vehicle = &member.room.emplace(terminal, duty, thread_, decisions_, member.task);
      const std::scoped_lock lock(billing_, driving_);
      if (connected_++ == 0) tell_driver({{"origin", origin_ = vehicle->origin()}});
      vehicle->retire(retirements_);
      member.vehicle = vehicle;
      member.task.wake();
    }};
  }

  void retire(const std::map<std::string, tw::Time>& times) {
    const std::scoped_lock lock(billing_, driving_);
    retirements_.insert(times.begin(), times.end());
    for (const Member& member : members_) {
      if (member.vehicle != nullptr) member.vehicle->retire(times);
    }
  }

  void stop() {
    clerk_.request_stop();
    const std::scoped_lock lock(driving_);
    has_stopped_ = true;
  }

  void sum_up(Totals& totals, DecisionCounts& all) {
    clerk_.join();
    const std::scoped_lock lock(driving_);
    for (const Member& member : members_) {
      if (member.vehicle != nullptr) member.vehicle->sum_up(totals_);
    }
    std::ranges::move(totals_.stretches, std::back_inserter(totals.stretches));
    totals.spools.merge(totals_.spools);
    for (const auto& [name, count] : totals_.figures) totals.figures[name] += count;
    totals.figures["never_connected"] += members_.size() - connected_;
    for (const auto& [number, own] : decisions_) {
      Decisions& sum = all[number];
      sum = {sum.on_time + own.on_time, sum.received + own.received, sum.commands + own.commands,
             sum.datagrams + own.datagrams};
    }
  }

 private:
  struct Member {
    explicit Member(Squad& squad)
        : task(
              squad.thread_, [this, &squad] { return squad.drive(*this); },
              [this, &squad](unsigned depth) { return squad.fetch_ahead(*this, depth); }) {}

    std::optional<Hosted> room;  // In place, so that a tick visits fewer pages.
    Hosted* vehicle = nullptr;   // From when it has connected until it is retired.
    tw::ClientTask task;
    std::jthread connecting;
  };

  tw::Duration drive(const Member& member) {
    const std::scoped_lock lock(driving_);
    return !has_stopped_ && member.vehicle != nullptr ? member.vehicle->drive() : tw::forever;
  }

  bool fetch_ahead(const Member& member, unsigned depth) {
    if (depth == 0) {
      for (std::size_t at = 0; at < sizeof member; at += 64)
        __builtin_prefetch(reinterpret_cast<const char*>(&member) + at);
      return true;
    }
    const std::scoped_lock lock(driving_);
    return member.vehicle != nullptr && member.vehicle->fetch_ahead(depth - 1);
  }

  tw::Duration count_datagrams() {
    const std::scoped_lock lock(driving_);
    const std::uint64_t before = std::exchange(datagrams_, thread_.datagrams());
    const tw::Time now = std::chrono::system_clock::now().time_since_epoch() - origin_;
    if (connected_ > 0 && !has_stopped_) decisions_[now / tick].datagrams += datagrams_ - before;
    return tick;
  }

  void bill() {
    const std::scoped_lock lock(billing_);
    for (Member& member : members_) {
      if (member.vehicle == nullptr || !member.vehicle->bill(member.vehicle->now())) continue;
      std::unique_lock pause(driving_);
      Hosted* const retired = std::exchange(member.vehicle, nullptr);
      retired->sum_up(totals_);
      pause.unlock();
      tell_driver({{"left", retired->name()}});
      member.room.reset();
    }
  }

  tw::ClientThread thread_;
  DecisionCounts decisions_;
  Totals totals_;
  double load_ = 0;
  std::size_t connected_ = 0;
  tw::Duration origin_{};
  std::uint64_t datagrams_ = 0;
  bool has_stopped_ = false;
  // A change of the vehicles or their duties takes both.
  std::mutex driving_;
  std::mutex billing_;
  std::map<std::string, tw::Time> retirements_;
  std::deque<Member> members_;
  tw::ClientTask counter_{thread_, [this] { return count_datagrams(); }};
  std::jthread clerk_{[this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(100ms)) bill();
  }};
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
  Totals totals;
  DecisionCounts decisions;
  for (Squad& squad : squads) squad.stop();
  for (Squad& squad : squads) squad.sum_up(totals, decisions);
  nlohmann::json all{{"figures", totals.figures},
                     {"stretches", totals.stretches},
                     {"spools", totals.spools},
                     {"decisions", nlohmann::json::array()}};
  for (const auto& [number, got] : decisions)
    all["decisions"].push_back({number, got.on_time, got.received, got.commands, got.datagrams});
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
  // An error must not destroy these, since their threads are still at work.
  static const port::Terminal terminal = nlohmann::json::parse(line);
  static std::list<port::Squad> squads;
  port::serve(terminal, squads);
  port::tell_driver(port::sum_up(squads));
  std::_Exit(0);  // The nodes are gone, and each vehicle would wait to take its leave of them.
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  std::_Exit(1);
}
