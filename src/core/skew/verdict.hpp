#pragma once

#include "history/clocks.hpp"

namespace tw::skew {

/// What the receiver expected of a message.
struct Expectation {
  Time tag{};
  Duration wait{};    // As planned.
  Duration shift{};   // What it added to that for its clock.
  Duration leeway{};  // How much skew the shifts are there to absorb.
  Time resumed{};     // When its shard last recovered.
};

/// Splits a message's lateness among the sender, the network, the receiver and the clocks, and blames the one
/// that took most beyond its share of the wait. If the offset's bound leaves room for another answer, it is
/// too close to tell.
history::Verdict judge(const Expectation& expected, const history::Passage& passage);

}  // namespace tw::skew
