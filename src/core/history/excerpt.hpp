#pragma once

// What is kept of an entry, for its timeouts and tardy messages, after the log has let go of it.

#include <optional>
#include <vector>

#include "history/batch.hpp"

namespace tw::history {

struct Excerpt {
  Index index = 0;
  std::optional<BatchHeader> before;  // Of the entry before it, if this copy saw that.
  Bytes batch;                        // With only the records that `excerpt_of` keeps.

  /// No earlier entry from this one on is noteworthy.
  [[nodiscard]] Index covers_from() const { return before ? std::min(before->noted + 1, index) : index; }
};

struct EntryRange {
  Index first = 0;
  Index last = 0;
};

struct InputCount {
  std::uint32_t federate = 0;
  std::uint32_t input = 0;
  std::uint64_t timeouts = 0;
  std::uint64_t tardy = 0;
};

/// What is left of the pages that a copy has dropped before their time, for lack of room.
struct Evicted {
  Index through_page = 0;
  Time from = forever;  // These two are when their entries were sealed.
  Time until = Time::min();
  std::vector<InputCount> counts;  // By federate and input.

  /// Throws DecodeError.
  void add(const Excerpt& excerpt);
};

/// One entry of a copy's incident log. The last also says how far that copy has got.
struct IncidentPage {
  Time written{};  // On that copy's clock.
  Index through = 0;
  std::vector<EntryRange> missing;  // Entries up to `through` that it never saw whole.
  std::vector<Excerpt> excerpts;
  std::optional<Evicted> evicted{};  // It replaces the one before it.
  Index evicted_in = 0;              // The last page that has one, this one included.

  static constexpr std::size_t format_5_fields = 4;
};

/// Of any format. Throws DecodeError.
IncidentPage read_page(ByteView payload);

/// The batch with only its noteworthy records, their clock readings and their evidence. Throws DecodeError.
Bytes excerpt_of(ByteView batch);

}  // namespace tw::history
