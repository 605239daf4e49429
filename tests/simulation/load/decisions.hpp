#pragma once

#include <functional>
#include <map>
#include <vector>

#include "tagwarden/time.hpp"

namespace tw::simulation {

/// The brake decisions that each machine's drive was given. Those that are owed follow from the schedule.
class Decisions {
 public:
  static constexpr Duration period = std::chrono::milliseconds{10};

  struct Score {
    std::uint64_t owed = 0;
    std::uint64_t missed = 0;  // Late, or never given.
    std::uint64_t blind = 0;   // Never given, or something on its path timed out.
    Duration longest_lag{};

    [[nodiscard]] bool is_on_time() const { return missed * 10'000 <= owed; }
    [[nodiscard]] bool is_informed() const { return blind * 1'000 <= owed; }
  };
  using Machines = std::function<bool(std::uint32_t machine)>;

  Decisions(std::size_t machines, Duration budget) : machines_(machines), budget_(budget) {}

  /// A drive may be given one again after a crash. The first time counts.
  void note(std::uint32_t machine, Time tag, Duration lag, bool blind);
  /// Of the periods that begin in [from, until).
  [[nodiscard]] Score score(Time from, Time until, const Machines& counted = {}) const;
  /// Those that a drive was given as fresh after a newer one, by any leader.
  [[nodiscard]] std::uint64_t out_of_order() const { return out_of_order_; }

 private:
  struct Given {
    Duration lag = forever;
    bool blind = true;
  };

  std::size_t machines_;
  Duration budget_;
  std::map<std::uint32_t, Time> newest_;  // By machine.
  std::uint64_t out_of_order_ = 0;
  std::map<std::size_t, std::vector<Given>> given_;  // By period and machine.
};

}  // namespace tw::simulation
