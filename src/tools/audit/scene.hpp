#pragma once

// What the checkers of one shard have in common: where in the history they are, and whom to tell.

#include <fmt/core.h>

#include <span>

#include "audit/findings.hpp"
#include "audit/wiring.hpp"
#include "base/text.hpp"
#include "history/batch.hpp"

namespace tw::audit {

inline constexpr Tag earliest_tag{Time::min(), 0};

/// A message as one receiver gets it.
struct Delivery {
  Tag tag;                        // With the connection's delay.
  std::uint64_t fingerprint = 0;  // Of the payload.
  Time arrived{};
  std::uint32_t input = 0;
};

/// The first tag that the federate in a snapshot has not finished.
inline Tag oldest_tag(const history::Snapshot& snapshot) {
  return snapshot.open_tag ? snapshot.open_tag->tag : snapshot.floor;
}

struct Scene {
  explicit Scene(const ShardSpec& spec) : wiring(spec) {}

  template <class... Arguments>
  [[gnu::cold]] void flag(Promise promise, fmt::format_string<Arguments...> text, Arguments&&... arguments) {
    violations.add(
        {promise, wiring.spec().id, entry, fmt::format(text, std::forward<Arguments>(arguments)...)});
  }

  [[nodiscard]] const std::string& name(std::uint32_t federate) const {
    return wiring.federate(federate).name;
  }
  [[nodiscard]] std::string name(const Receiver& to) const {
    return wiring.input_name(to.federate, to.input);
  }

  /// The true local time of the current record is between `clock` and this.
  [[nodiscard]] Time latest() const { return later_by(clock, history::clock_grain); }

  Wiring wiring;
  Index entry = 0;
  Time clock = Time::min();
  Violations violations;
};

}  // namespace tw::audit
