#pragma once

// How the keepers of a change agree on its verdict, so that none of them is needed for it. This is Paxos with
// no messages of its own: each keeper stores its standing in a file, and reads those of the others.
//
// A round's leader waits until a quorum has joined the round. It then votes for the latest proposal that any
// of those has voted for, or else makes one. The others follow it, and a quorum of votes in one round
// decides.
//
// As for a shard's log, one disk may be old without knowing it. So a quorum must be a majority even without
// any one keeper that cannot tell that it is current.

#include <compare>
#include <cstdint>
#include <optional>
#include <span>

namespace tw::change {

struct Round {
  std::uint32_t count = 0;  // Zero before the first.
  std::uint32_t leader = 0;
  std::uint64_t process = 0;  // Random, so that a leader with an old disk leads no round twice.
  friend auto operator<=>(const Round&, const Round&) = default;
};

struct Vote {
  Round round;
  std::uint64_t proposal = 0;  // Random. Whoever votes for it has all its files.
  friend bool operator==(const Vote&, const Vote&) = default;
};

struct Standing {
  bool has_withdrawn = false;  // It gives no export, and leads no round.
  bool is_current = false;     // It has run without a break since it took the order.
  bool is_combining = false;
  Round round{};  // It votes in no earlier one.
  std::optional<Vote> vote{};
};

/// What one keeper knows of another, or of itself.
struct Keeper {
  std::optional<Standing> standing{};  // However stale.
  bool is_silent = false;              // For so long that nobody waits for it.
};

struct Step {
  enum class Kind : std::uint8_t {
    wait,
    join,     // Store `vote.round` as its round.
    propose,  // Make a proposal, and vote for it in that round.
    accept,   // Fetch the proposal from `holder`, and store the vote.
    decide,   // The proposal that it has voted for is the verdict.
  };

  Kind kind = Kind::wait;
  Vote vote{};
  std::size_t holder = 0;
};

/// Of `all` disks, that many have answered, and that many of those are current.
bool is_quorum(std::size_t answered, std::size_t current, std::size_t all);

/// No change is made without the exports of most keepers, so this is a refusal that needs no round.
bool have_most_withdrawn(std::span<const Keeper> keepers);

/// Its own standing must be on its disk. Without `may_depose`, it leaves even a silent leader its round.
Step next_step(std::span<const Keeper> keepers, std::uint32_t self, std::uint64_t process, bool may_depose);

}  // namespace tw::change
