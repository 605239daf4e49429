#pragma once

#include <array>
#include <optional>

#include "base/ids.hpp"

namespace tw {

/// Where a copy of a shard is, if it is not where the plan has it.
using Holder = std::optional<WorkerAddress>;

/// The place of one of a shard's copies. Of two accounts of a place the greater is the later, so they may be
/// passed on in any order. replication/vacancy.hpp has the rules.
struct Place {
  enum class Stage : std::uint8_t {
    open,
    closing,  // The process that has `start` is shut out.
    vacant,   // ...by a majority of the copies, which have all that is committed.
  };

  std::uint64_t start = 0;
  Stage stage = Stage::open;
  Holder holder{};
  friend auto operator<=>(const Place&, const Place&) = default;
};

inline constexpr std::uint32_t max_copies = 5;
/// Only in a shard of that many or more does a place become vacant, or get another holder.
inline constexpr std::uint32_t movable_copies = 3;

using Places = std::array<Place, max_copies>;

inline Places later_of(Places places, const Places& news) {
  for (std::size_t copy = 0; copy < places.size(); ++copy) places[copy] = std::max(places[copy], news[copy]);
  return places;
}

inline bool have_same_holders(const Places& one, const Places& other) {
  for (std::size_t copy = 0; copy < one.size(); ++copy) {
    if (one[copy].holder != other[copy].holder) return false;
  }
  return true;
}

}  // namespace tw
