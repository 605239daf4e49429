#pragma once

// What the operator has asked for and has been told, by which the releases are judged.

#include <map>

#include "apply/coordinator.hpp"
#include "simulation/devices.hpp"

namespace tw::simulation {

/// A federation file: one release for each federate.
using File = std::vector<Release>;

struct ReleaseDiary {
  /// A version that the decider was asked to decide. Only its log tells whether it did.
  struct Offer {
    enum class Kind : std::uint8_t { trial, confirmation, other };

    Kind kind = Kind::other;
    std::uint64_t author = 0;
    Time from{};
    Time until{};  // Of a trial.
    Bytes edition;
  };

  struct Apply {
    File file;
    std::optional<apply::Outcome> outcome{};  // Unless it died.
  };

  struct Mend {
    FederateId federate = 0;
    CodeId module = unknown_code;
    std::optional<std::uint32_t> tariff;
  };

  std::map<std::uint64_t, Apply> applies;  // By author.
  std::vector<Offer> offers;
  std::vector<Mend> mends;
};

}  // namespace tw::simulation
