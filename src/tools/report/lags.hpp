#pragma once

// When each piece of owed work was first released. Five minutes of the port are 90 million of them, so a lag
// is kept in 16 bits.

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <filesystem>
#include <limits>
#include <nlohmann/json.hpp>
#include <set>
#include <vector>

#include "model/plan.hpp"
#include "report/spans.hpp"

namespace tw::report {

/// A lag, rounded up: to 50 us through 2 s, and to 100 ms from there to 42 minutes. Codes ascend with lags.
using LagCode = std::uint16_t;
inline constexpr LagCode never_released = std::numeric_limits<LagCode>::max();

/// How many had each code.
using LagCounts = boost::unordered_flat_map<LagCode, std::uint64_t>;

LagCode to_code(Duration lag);
Duration to_lag(LagCode code);
/// `p50_ms`, `p99_ms`, `p999_ms` and `max_ms`. They are null if nothing was counted.
nlohmann::ordered_json quantiles(const LagCounts& counts);

struct OwedWork {
  const std::vector<Time>* ticks = nullptr;  // Null if the federate is in no budget.
  std::vector<LagCode> lags;                 // One for each tick.
  bool timed_by_client = false;              // A subscriber's samples stand in place of the node's.
};

class Owed;

class Lags {
 public:
  /// What was released is owed too, even if the history that was read lacks it.
  Lags(const Plan& plan, Owed& owed, const std::filesystem::path& releases, Span measured);

  [[nodiscard]] const OwedWork& of(FederateId federate) const { return work_[federate]; }

 private:
  using Releases = std::vector<std::pair<Time, LagCode>>;

  void add_unlogged(OwedWork& work, Releases releases);
  void leave_out(OwedWork& work, const std::vector<Time>& silent);

  std::set<std::vector<Time>> ticks_;  // The members of a bank mostly share theirs.
  std::vector<OwedWork> work_;
};

}  // namespace tw::report
