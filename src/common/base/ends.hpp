#pragma once

// Whether the two ends of a message's way mean the same by its bytes.

#include <optional>
#include <span>

#include "tagwarden/schema.hpp"

namespace tw {

struct Disagreement {
  std::string subject;  // Such as ".path value 1",
  std::string one;      // and what each end makes of it.
  std::string other;
};

/// Each has the facts of one port. Only what both know of counts. The ends may be in different languages, so
/// `too_close` is also `TooClose`, `kTooClose` and `REASON_TOO_CLOSE`, if the whole enum has that prefix.
std::optional<Disagreement> disagreement(std::span<const Fact> one, std::span<const Fact> other);

/// The same, but only a `part` of the other's facts counts.
std::optional<Disagreement> disagreement(std::span<const Fact> one, std::span<const Fact> other,
                                         std::span<const Fact> part);

/// An ingress port with no driver has the facts of the first input that it feeds. Those of another that knows
/// more are kept beside them, as of a port whose name starts with this.
inline constexpr std::string_view further_reader = "what it feeds to ";

}  // namespace tw
