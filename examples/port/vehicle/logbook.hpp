#pragma once

// Counts the decisions that reach the vehicles. A machine that works is owed one in each 10 ms, whether or
// not it has a seat. The driver works out how many that makes.

#include <bitset>
#include <boost/container/small_vector.hpp>
#include <map>

#include "../messages.hpp"
#include "duty.hpp"

namespace port {

/// What some vehicles got for one tick's tags.
struct Decisions {
  std::uint32_t on_time = 0;
  std::uint32_t received = 0;   // However late.
  std::uint32_t commands = 0;   // A vehicle on a border gets two for one decision.
  std::uint64_t datagrams = 0;  // Both ways, while the clock was in that tick.
};

/// By the tick's number.
using DecisionCounts = std::map<std::int64_t, Decisions>;

/// Nearly always it is one of the last few, and the way down the tree to those is out of the cache.
inline Decisions& decisions_at(DecisionCounts& counts, std::int64_t number) {
  constexpr std::int64_t few = 8;
  for (auto at = counts.rbegin(); at != counts.rend() && at->first >= number && at->first < number + few;
       ++at) {
    if (at->first == number) return at->second;
  }
  return counts[number];
}

/// Ticks in a row for which one seat's commands came, and counted.
struct Stretch {
  std::string seat;
  std::int64_t first = 0;
  std::int64_t last = 0;
};

inline void to_json(nlohmann::json& json, const Stretch& each) { json = {each.seat, each.first, each.last}; }

class Logbook {
 public:
  /// Both outlive it.
  Logbook(const Duty& duty, DecisionCounts& counts) : duty_(duty), counts_(counts) {}

  /// For each command from a seat that counts.
  void add(const std::string& pool, const std::string& source, tw::Time tag, tw::Time now) {
    const std::int64_t number = tag / tick;
    auto seat = std::ranges::find(seats_, pool, &Seat::pool);
    if (seat == seats_.end()) seat = seats_.insert(seat, Seat{pool, number});
    if (now - tag <= duty_.deadline) seat->on_time.push_back(number);
    Decisions& decisions = decisions_at(counts_, number);
    ++decisions.commands;
    if (!duty_.works_at(number * tick)) return;
    if (is_first_for(number)) ++decisions.received;
    if (seat->stretch.last + 1 != number || seat->stretch.seat.empty()) {
      note_stretch(*seat, stretches_);
      seat->stretch = {source.substr(0, source.rfind('.')), number};
    }
    seat->stretch.last = number;
  }

  /// The nodes' report says at which tags a seat was informed.
  [[nodiscard]] std::vector<Stretch> stretches() const {
    std::vector<Stretch> all = stretches_;
    for (const Seat& seat : seats_) note_stretch(seat, all);
    return all;
  }

  /// A decision is on time if the command of every seat that counted was, and there was such a seat.
  void settle(tw::Time now, const auto& still_counts) {
    for (auto seat = seats_.begin(); seat != seats_.end();) {
      const bool is_gone = !still_counts(seat->pool);
      if (is_gone) note_stretch(*seat, stretches_);
      seat = is_gone ? seats_.erase(seat) : seat + 1;
    }
    while (true) {
      std::int64_t number = std::numeric_limits<std::int64_t>::max();
      for (const Seat& seat : seats_) {
        if (!seat.on_time.empty()) number = std::min(number, seat.on_time.front());
      }
      if (number >= (now - duty_.deadline) / tick) return;
      bool has_all = true;
      for (Seat& seat : seats_) {
        const bool has_it = !seat.on_time.empty() && seat.on_time.front() == number;
        if (has_it) seat.on_time.erase(seat.on_time.begin());
        has_all = has_all && (has_it || seat.counts_from > number);
      }
      if (has_all && duty_.works_at(number * tick)) ++decisions_at(counts_, number).on_time;
    }
  }

 private:
  struct Seat {
    std::string pool;
    std::int64_t counts_from = 0;
    boost::container::small_vector<std::int64_t, 8> on_time;  // Not yet settled.
    Stretch stretch;                                          // The latest, once it has a seat's name.
  };

  static void note_stretch(const Seat& seat, std::vector<Stretch>& all) {
    if (!seat.stretch.seat.empty()) all.push_back(seat.stretch);
  }

  bool is_first_for(std::int64_t number) {
    if (number > newest_) received_ <<= number - std::exchange(newest_, number);
    const auto age = static_cast<std::size_t>(newest_ - number);
    if (age >= received_.size() || received_[age]) return false;
    return received_[age] = true;
  }

  const Duty& duty_;
  DecisionCounts& counts_;
  boost::container::small_vector<Seat, 2> seats_;
  std::vector<Stretch> stretches_;
  std::int64_t newest_ = -1;
  std::bitset<256> received_;  // That tick, and those before it.
};

}  // namespace port
