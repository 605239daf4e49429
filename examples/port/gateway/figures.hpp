#pragma once

// What a process tells the driver as it ends.

#include "drives.hpp"
#include "uplink.hpp"

namespace port::gateway {

class Figures {
 public:
  void add(const Uplink& uplink, const Drives& drives) {
    counts_["readings"] += uplink.sent();
    counts_["dropped_readings"] += uplink.dropped();
    counts_["fresh_commands"] += drives.fresh();
    counts_["stale_commands"] += drives.stale();
    counts_["fail_safe_stops"] += drives.fail_safe_stops();
  }

  [[nodiscard]] nlohmann::ordered_json as_json(std::chrono::duration<double> elapsed) const {
    nlohmann::ordered_json all = counts_;
    all["cores"] = static_cast<double>(std::clock()) / CLOCKS_PER_SEC / elapsed.count();
    return all;
  }

 private:
  std::map<std::string, std::uint64_t> counts_;
};

}  // namespace port::gateway
