#pragma once

#include "base/ids.hpp"

namespace tw::order {

/// Where in its shard's log a node's bar on a failed federate stands. Only a later release lifts it.
struct BarDate {
  Index entry = 0;
  bool quarantined = false;  // The log has the federate in quarantine as of that entry.

  friend bool operator==(BarDate, BarDate) = default;
};

}  // namespace tw::order
