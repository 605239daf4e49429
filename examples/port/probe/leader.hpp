#pragma once

// A zone waits for all its vehicles, and a guard for its zone and its own vehicle, each for `maxwait` at
// most. A command leaves once its entry is committed.

#include <deque>

#include "copies.hpp"

namespace probe {

class Leader {
 public:
  Leader(const Shape& shape, const Run& run, std::size_t node, LogFile file)
      : shape_(shape),
        run_(run),
        socket_(address_of(shape.nodes[node], leaders_port)),
        log_(shape, node, std::move(file)),
        seats_(shape.vehicles.size()),
        pools_(shape.zones.size()) {
    for (std::size_t vehicle = 0; vehicle < seats_.size(); ++vehicle) {
      const std::size_t zone = shape.vehicles[vehicle].zone;
      if (shape.zones.at(zone).node == node) pools_[zone].vehicles.push_back(vehicle);
    }
  }

  nlohmann::json lead() {
    ask_for_priority();
    Micros sealed_at = 0;
    run_.take_turns([&](Micros now) {
      socket_.drain<Readings>(
          [&](const Readings& got, const sockaddr_in& from, std::size_t) { hear(got, from); });
      if (const std::size_t before = decided_.size(); now - sealed_at >= cycle - turn / 4) {
        for (std::size_t zone = 0; zone < pools_.size(); ++zone) decide(zone, now);
        if (decided_.size() > before) log_.append((decided_.size() - before) * logged_for_a_decision);
        sealed_at = now;
      }
      for (const auto committed = log_.committed(); !decided_.empty() && decided_[0].entry <= committed;) {
        release(decided_.front());
        decided_.pop_front();
      }
    });
    return {{"readings_in_time", readings_in_time_}};
  }

 private:
  struct Seat {
    std::int64_t heard = -1;
    std::int64_t next = 0;  // To be decided.
    sockaddr_in address{};
    Commands commands;
  };
  struct Pool {
    std::vector<std::size_t> vehicles;
    std::vector<bool> informed;  // For each of the zone's ticks so far.
  };
  struct Decision {
    std::int64_t entry;
    std::size_t vehicle;
    Command command;
  };

  void hear(const Readings& readings, const sockaddr_in& from) {
    Seat& seat = seats_.at(readings.vehicle);
    seat.address = from;
    const Micros age_of_first = run_.now() - shape_.vehicles[readings.vehicle].phase;
    while (seat.heard < readings.number) {
      const std::int64_t number = ++seat.heard;
      if (run_.measures(number) && age_of_first - number * tick <= maxwait) ++readings_in_time_;
    }
  }

  [[nodiscard]] bool knows(std::size_t vehicle, Micros tag) const {
    return (seats_[vehicle].heard + 1) * tick + shape_.vehicles[vehicle].phase > tag;
  }

  void decide(std::size_t zone, Micros now) {
    Pool& pool = pools_[zone];
    if (pool.vehicles.empty()) return;
    const Micros phase = shape_.zones[zone].phase;
    Micros open = std::ssize(pool.informed) * tick + phase;
    for (; open <= now; open += tick) {
      const bool has_all = std::ranges::all_of(pool.vehicles, [&](auto each) { return knows(each, open); });
      if (!has_all && now < open + maxwait) break;
      pool.informed.push_back(has_all);
    }
    for (const std::size_t vehicle : pool.vehicles) {
      Seat& seat = seats_[vehicle];
      for (Micros tag = tag_of(vehicle, seat.next); tag <= now && tag < open; tag += tick) {
        if (!knows(vehicle, tag) && now < tag + maxwait) break;
        const bool is_informed = knows(vehicle, tag) && (tag < phase || pool.informed[(tag - phase) / tick]);
        decided_.push_back({log_.next(), vehicle, {seat.next++, is_informed}});
      }
    }
  }

  [[nodiscard]] Micros tag_of(std::size_t vehicle, std::int64_t number) const {
    return number * tick + shape_.vehicles[vehicle].guard_phase;
  }

  void release(const Decision& decision) {
    Seat& seat = seats_[decision.vehicle];
    seat.commands.latest[decision.command.number % seat.commands.latest.size()] = decision.command;
    if (seat.heard < 0) return;
    socket_.send(seat.commands, seat.address);
    // The next datagram would come too late to make up for this one.
    const Micros age = run_.now() - tag_of(decision.vehicle, decision.command.number);
    if (age > deadline - 2 * tick && age < deadline) socket_.send(seat.commands, seat.address);
  }

  const Shape& shape_;
  const Run& run_;
  Socket socket_;
  LeadersLog log_;
  std::vector<Seat> seats_;
  std::vector<Pool> pools_;
  std::deque<Decision> decided_;
  std::int64_t readings_in_time_ = 0;
};

}  // namespace probe
