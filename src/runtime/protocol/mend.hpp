#pragma once

// What `mend` says to a shard's leader.

#include "history/schedule.hpp"

namespace tw::protocol {

/// Gives other code to those of the federates that are quarantined, lack their module or are failing sinks,
/// and releases them. It passes over the others, and over one that the mend would not alter, so asking again
/// is harmless. The answer is Mended, once that is committed. A leader that lacks a module refuses for the
/// time being.
struct Mend {
  struct Cure {
    std::uint32_t federate = 0;
    CodeId module = unknown_code;  // It replaces that of the stuck step, in every span that names that.
    std::optional<Bytes> params;   // If any, these and the module replace the stuck span alone.
    /// If given, a federate that is stuck in another module is passed over: it has reached another release.
    std::optional<CodeId> stuck_in{};
  };

  std::vector<Cure> cures;
};

struct Mended {
  struct Replaced {
    history::Binding before;
    history::Rebind rebind;
  };

  std::vector<Replaced> spans;  // In the order of the cures, and then by time.
};

}  // namespace tw::protocol
