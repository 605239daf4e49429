#pragma once

// What a shard's history says about clocks, and about why a message was late.

#include <vector>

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

/// Names one boot of one node's host.
using BootId = std::uint64_t;

/// The time in which tags were made was at least this far ahead of that boot's clock.
struct HostSetting {
  BootId boot = 0;
  Duration least{};
};

/// The setting under which the messages that follow were made: the shard's own, or those of one link.
struct Anchor {
  std::vector<HostSetting> hosts;  // Their maker's first.
  bool agreed = false;             // With peers' clocks, so tags may decide when all those hosts have booted.
  /// Tags up to here came due under an earlier leader, whose time was that much ahead of this one.
  Time inherited_through = Time::min();
  Duration inherited_lead{};  // `forever` if it is not known.
  Duration ahead_of_peers{};  // As far as that was certain.

  // The rest is the logging shard's, and does not travel in parcels.
  std::uint32_t link = none;  // In ShardSpec::inbound.
  std::uint64_t number = 0;   // Only in a checkpoint.
  // Of the shard's own: the entry that has it, and the times between which it was in force.
  Index entry = 0;
  Time after = Time::min();
  Time through = forever;
  bool goes_on_from_log = false;  // An outage may have been left out, so no earlier anchor stays `agreed`.

  /// What another shard needs of it.
  [[nodiscard]] Anchor portable() const {
    return {hosts, agreed, inherited_through, inherited_lead, ahead_of_peers};
  }
};

/// The anchor of a channel's messages, from that tag on.
struct AnchorMark {
  std::uint32_t channel = 0;
  Time from = Time::min();
  std::uint64_t anchor = 0;
  Duration early{};  // About how long before their tags they came.
};

/// Only format 3 logged these. Messages that were made up to `through` may be older than their tags say.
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
