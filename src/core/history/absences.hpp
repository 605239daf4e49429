#pragma once

#include <map>

#include "history/tenure.hpp"

namespace tw::history {

/// A seat's holder has parked, or a holder or a port has been forced off and may not sign on. Sign::on ends
/// either.
struct Absence {
  std::string name;
  Sign sign = Sign::on;
  Time since{};
  std::string by;    // The operator's certificate.
  std::string pool;  // If it held a seat in this shard.
};

/// A copy of a tenure for the incident log: it was forced to end, or one of its members was late.
struct Involved {
  Tenure tenure;
  bool was_late = false;
};

class Absences {
 public:
  /// Past this, parking is not remembered, since each checkpoint holds them all.
  static constexpr std::size_t most_parked = 16'384;

  void apply(const Absence& absence) {
    if (absence.sign == Sign::on) {
      by_name_.erase(absence.name);
    } else if (absence.sign == Sign::forced ||
               (bar_on(absence.name) == nullptr && by_name_.size() < most_parked)) {
      by_name_[absence.name] = absence;
    }
  }

  [[nodiscard]] const std::map<std::string, Absence>& by_name() const { return by_name_; }

  /// Null if it may sign on.
  [[nodiscard]] const Absence* bar_on(const std::string& name) const {
    const auto found = by_name_.find(name);
    return found != by_name_.end() && found->second.sign == Sign::forced ? &found->second : nullptr;
  }

 private:
  std::map<std::string, Absence> by_name_;
};

}  // namespace tw::history
