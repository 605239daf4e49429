#include "simulation/load/decisions.hpp"

#include <algorithm>

namespace tw::simulation {

void Decisions::note(std::uint32_t machine, Time tag, Duration lag, bool blind) {
  Time& newest = newest_.try_emplace(machine, tag).first->second;
  out_of_order_ += tag < newest && lag <= budget_ ? 1 : 0;
  newest = std::max(newest, tag);
  Given& given = given_.try_emplace(tag / period, machines_).first->second.at(machine);
  if (given.lag == forever) given = {lag, blind};
}

Decisions::Score Decisions::score(Time from, Time until, const Machines& counted) const {
  const auto first_from = [](Time time) {
    return static_cast<std::size_t>((time + period - Duration{1}) / period);
  };
  Score score;
  for (std::size_t at = first_from(from); at < first_from(until); ++at) {
    const auto all = given_.find(at);
    for (std::uint32_t machine = 0; machine < machines_; ++machine) {
      if (counted && !counted(machine)) continue;
      const Given given = all == given_.end() ? Given{} : all->second[machine];
      ++score.owed;
      score.missed += given.lag > budget_ ? 1 : 0;
      score.blind += given.blind ? 1 : 0;
      score.longest_lag = std::max(score.longest_lag, given.lag);
    }
  }
  return score;
}

}  // namespace tw::simulation
