#pragma once

// What a shard's history says about clocks, and about why a message was late.

#include "base/ids.hpp"
#include "tagwarden/time.hpp"

namespace tw::history {

/// Another clock reads this one plus `value`, give or take `bound`.
struct Offset {
  Duration value{};
  Duration bound = forever;  // Not measured.
};

/// Where the clock of the records that follow stands. Each batch has one before its first timeout, tardy or
/// overrun record, and whenever `shift` changes. A new leader starts with no shift.
struct Bearing {
  NodeId reference = none;  // The node that keeps the cluster time.
  Offset offset;            // To the cluster time.
  Duration shift{};         // Added to each maxwait, as far as its leeway goes.
};

/// The leader's thread did not read its sockets between these local times.
struct Stall {
  Time from{};
  Time until{};

  [[nodiscard]] Duration length() const { return until - from; }
};

/// How the tardy messages that follow got here: the evidence for their verdicts.
struct Passage {
  NodeId sender = none;  // `none` if it is in this shard.
  Time sent{};           // Once committed, on the sender's clock.
  Time arrived{};        // On this host's.
  Offset offset;         // To the sender's clock.
  Duration crossing{};   // The part of a maxwait that is meant for the network.
  Stall stall;           // The receiver's latest that matters.
};

/// Messages that were made up to `through` may be this much older than their tags say, since the time in
/// which they were tagged was ahead, or has left an outage out.
struct Lead {
  Time through{};
  Duration by = forever;  // Not known.
  // With neither of these, it is for the shard's own channels.
  std::uint32_t link = none;  // In ShardSpec::inbound.
  std::uint32_t channel = none;
};

enum class Verdict : std::uint8_t { late_sender, network, stalled_receiver, clock, too_close_to_tell };
inline constexpr std::size_t verdict_count = 5;

}  // namespace tw::history
