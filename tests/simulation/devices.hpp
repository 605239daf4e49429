#pragma once

#include <set>

#include "base/code_id.hpp"
#include "sim/timeline.hpp"
#include "simulation/scenario.hpp"

namespace tw::simulation {

/// What the federates' code meets outside the runtime.
struct Devices {
  struct Delivery {
    FederateId sink = 0;
    std::uint16_t port = 0;
    std::uint32_t slot = 0;
    Tag tag;
    bool tardy = false;
    std::uint64_t content = 0;
    friend bool operator<(const Delivery& a, const Delivery& b) {
      return std::tie(a.sink, a.port, a.slot, a.tag, a.tardy, a.content) <
             std::tie(b.sink, b.port, b.slot, b.tag, b.tardy, b.content);
    }
  };

  /// When a federate's code really ran, on any copy, and what each host's clock read then.
  struct Reaction {
    Time time{};
    std::vector<Time> clocks;
  };

  /// It makes the steps before `differs_from` as its parent does, and all others in a way of its own.
  struct Version {
    CodeId parent = unknown_code;
    Time differs_from = Time::min();
  };

  std::map<CodeId, Version> versions{{1, {}}};
  const sim::Timeline* timeline = nullptr;
  std::function<std::vector<Time>()> read_clocks;
  std::multimap<std::pair<FederateId, Tag>, Reaction> reactions;
  std::map<Delivery, Time> deliveries;  // When each first came.
  std::uint64_t repeated_deliveries = 0;
  std::map<FederateId, Tag> furthest;
  std::set<FederateId> failing;  // Their code throws for now.
  std::set<FederateId> have_thrown;
};

std::uint64_t fingerprint(ByteView payload);

/// The scenario's types, joined to `devices`, which outlives them.
abi::Catalog attach(const Scenario& scenario, Devices& devices, CodeId version = 1);

}  // namespace tw::simulation
