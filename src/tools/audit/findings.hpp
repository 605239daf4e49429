#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "tagwarden/time.hpp"

namespace tw::audit {

enum class Promise : std::uint8_t {
  order = 1,  // P1: events are processed in order.
  delivery,   // P2: a saved message is processed, or tardy exactly once.
  hold,       // P3: waits are as long as the file says, and each timeout and overrun is recorded.
  tardiness,  // P4: only a message behind a closed tag is tardy.
  content,    // P5: a tag is never sent with two contents, nor made by other code than its log gives.
};

struct Violation {
  Promise promise = Promise::order;
  ShardId shard = 0;
  Index entry = 0;
  std::string text;
};

/// Counts all violations and keeps the first few, since one fault can break a promise a million times.
struct Violations {
  static constexpr std::size_t kept = 20;

  std::uint64_t count = 0;
  std::vector<Violation> first;

  void add(Violation violation) {
    ++count;
    if (first.size() < kept) first.push_back(std::move(violation));
  }

  void add(const Violations& more) {
    count += more.count - more.first.size();
    for (const Violation& violation : more.first) add(violation);
  }
};

/// What was checked of one shard. A message is one delivery on one connection.
struct Coverage {
  Index first = 0;  // The entries that were read whole; zero if there were none.
  Index last = 0;
  std::uint32_t holes = 0;  // Stretches between them that had been trimmed before they could be read.
  std::uint64_t messages_checked = 0;
  // Messages that were read but not judged, because the state before them had been trimmed.
  std::uint64_t messages_unchecked = 0;
  // Everything that the shard did after this local time was checked.
  Time checked_after = Time::min();
  std::uint64_t overrunning = 0;       // Federates whose overrun is still going on where the history ends.
  std::uint64_t missed_by_spares = 0;  // Ever, as of their last snapshots.
  std::uint64_t messages_cut = 0;      // For readers that allow a gap, in those entries.

  static constexpr std::size_t format_4_fields = 7;
  static constexpr std::size_t format_5_fields = 8;

  [[nodiscard]] bool whole() const { return first == 1 && holes == 0 && messages_unchecked == 0; }
};

struct Findings {
  Violations violations;
  std::vector<Coverage> shards;
  std::optional<Tag> stop;      // After a completed one, where the first shard's history ends.
  std::uint64_t pending = 0;    // Saved and not yet processed when the history ends.
  std::set<ShardId> with_gaps;  // A link to each of these then still lacked some of its earlier messages.
  std::vector<std::string> caveats;  // Why the folders may not hold all that was committed.

  [[nodiscard]] std::uint64_t messages_checked() const {
    std::uint64_t total = 0;
    for (const Coverage& shard : shards) total += shard.messages_checked;
    return total;
  }
};

}  // namespace tw::audit
