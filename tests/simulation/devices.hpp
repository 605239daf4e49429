#pragma once

#include <set>

#include "sim/code.hpp"
#include "simulation/scenario.hpp"

namespace tw::simulation {

/// A module, and the params that it is given. Each pair computes in a way of its own.
struct Release {
  CodeId module = sim::first_module;
  std::uint32_t tariff = 0;
  friend auto operator<=>(const Release&, const Release&) = default;
};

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

  /// A reaction or a delivery that was called on any copy.
  struct Call {
    FederateId federate = 0;
    Time tag{};
    Release release;
    friend auto operator<=>(const Call&, const Call&) = default;
  };

  CodeId last_module = sim::first_module;
  std::set<std::pair<FederateId, CodeId>> bugs;  // That federate always throws in that module.
  std::set<Call> calls;
  const sim::Timeline* timeline = nullptr;
  std::function<std::vector<Time>()> read_clocks;
  std::multimap<std::pair<FederateId, Tag>, Reaction> reactions;
  std::map<Delivery, Time> deliveries;         // When each first came.
  std::multimap<FederateId, MessageGap> gaps;  // That each sink was told of.
  std::uint64_t repeated_deliveries = 0;
  std::map<FederateId, Tag> furthest;
  std::set<FederateId> failing;  // Their code throws for now.
  std::set<FederateId> have_thrown;
};

std::uint64_t fingerprint(ByteView payload);

/// As that module has it. Every third has no later fields in its inputs.
abi::TypeInfo version_in(CodeId module, abi::TypeInfo planned);

/// The scenario's types, joined to `devices`, which outlives them.
abi::Catalog attach(const Scenario& scenario, Devices& devices, CodeId module = sim::first_module);

}  // namespace tw::simulation
