#pragma once

#include <algorithm>
#include <array>
#include <string_view>
#include <vector>

#include "base/ids.hpp"

namespace tw {

/// Only a shard with this many copies can move one: two must stay, to fence the third and fill the next.
inline constexpr std::size_t copies_to_move_one = 3;

enum class MoveCause : std::uint8_t {
  silent,    // Nothing had been heard from the copy for long.
  asked,     // By an operator.
  filled,    // No copy moves: the new holder has caught up.
  limping,   // The copy had long been late by habit.
  returned,  // To its planned node, which had proved itself.
};

inline std::string_view to_text(MoveCause cause) {
  constexpr std::array names{"copy silent", "asked for", "filled", "copy limping", "node back"};
  return static_cast<std::size_t>(cause) < names.size() ? names.at(static_cast<std::size_t>(cause))
                                                        : "unknown";
}

struct Holder {
  WorkerAddress address;
  std::uint32_t since = 0;              // The version of the roster that gave it this copy.
  MoveCause cause = MoveCause::silent;  // Why, unless the plan did.
  friend bool operator==(const Holder&, const Holder&) = default;
};

/// Who holds each copy of a shard. The plan gives version 0, and the shard's own log decides each later one.
/// A roster is passed on only once it is committed. So any that one hears of is true, and the highest version
/// is the best.
struct Roster {
  std::uint32_t version = 0;
  std::vector<Holder> holders;   // In the order of ShardSpec::copies.
  std::uint32_t filling = none;  // The copy whose new holder has yet to catch up.
  friend bool operator==(const Roster&, const Roster&) = default;

  static Roster planned(const std::vector<WorkerAddress>& copies) {
    Roster roster;
    for (const WorkerAddress copy : copies) roster.holders.push_back({copy});
    return roster;
  }

  [[nodiscard]] std::vector<WorkerAddress> addresses() const {
    std::vector<WorkerAddress> all;
    all.reserve(holders.size());
    for (const Holder& holder : holders) all.push_back(holder.address);
    return all;
  }
  /// The position of that node's copy, or `none`.
  [[nodiscard]] std::uint32_t copy_on(NodeId node) const {
    const auto found = std::ranges::find(holders, node, [](const Holder& each) { return each.address.node; });
    return found == holders.end() ? none : static_cast<std::uint32_t>(found - holders.begin());
  }
  /// The version that gave that node its copy, or `none`. A log serves for one such tenure only.
  [[nodiscard]] std::uint32_t tenure_of(NodeId node) const {
    const std::uint32_t copy = copy_on(node);
    return copy == none ? none : holders[copy].since;
  }
  /// Whether it can be a roster of a shard that has moved a copy, in a cluster of so many nodes.
  [[nodiscard]] bool is_possible(std::size_t nodes) const {
    const auto fits = [&](const Holder& holder) {
      const NodeId node = holder.address.node;
      return node < nodes && holder.since <= version && &holders[copy_on(node)] == &holder;
    };
    return version > 0 && version != none && holders.size() == copies_to_move_one &&
           std::ranges::all_of(holders, fits) && (filling == none || filling < holders.size());
  }

  [[nodiscard]] Roster after_move(std::uint32_t copy, WorkerAddress to, MoveCause cause) const {
    Roster next{version + 1, holders, copy};
    next.holders.at(copy) = {to, next.version, cause};
    return next;
  }
  [[nodiscard]] Roster after_filling() const { return {version + 1, holders}; }
};

}  // namespace tw
