#pragma once

// Lines up the ends of a connection, or the patterns of a group, so that item i of each belongs together.

#include <span>
#include <vector>

#include "config/draft.hpp"
#include "config/pattern.hpp"

namespace tw::config {

/// The federates that one pattern names.
struct End {
  const Bank* bank = nullptr;
  std::optional<std::string> column;     // Set if a table names the members.
  std::vector<std::uint32_t> members;    // In the bank. One stands for every item; `none` leaves an item out.
  std::optional<std::string> subscript;  // Without one it is the whole bank.

  /// Throws Error.
  static End resolve(const Bank& bank, const Pattern& pattern);

  /// For where no column fits. In a bank with keys, the subscript was then meant as one of those. Throws
  /// Error.
  void refuse_unknown_key() const {
    if (column && bank->roster) std::ignore = bank->roster->at(*column);
  }

  /// The federate for an item, or `none`.
  [[nodiscard]] FederateId at(std::uint32_t item) const {
    const std::uint32_t member = members[members.size() == 1 ? 0 : item];
    return member == none ? none : bank->first + member;
  }
};

// Each of these adjusts the ends' members to the items that it returns, and throws Error.

/// One item for each row of `table`; if that is null, for each member of the ends that have no column. A
/// whole bank with keys is paired by those, never by its order.
Rows pair_in_order(std::span<End> ends, const Table* table);

/// Each sender with the next receiver, in separate runs of `length`, or in one if that is `none`.
Rows pair_as_chains(std::span<End, 2> ends, std::uint32_t length);

Rows pair_all(std::span<End, 2> ends);

/// Adds a group unless it has fewer than two different federates. Throws Error past the limit on size.
void add_group(Draft& draft, std::vector<Grouping>& groups, std::vector<FederateId> federates,
               Location location);

void sort_distinct(std::vector<FederateId>& federates);

/// Counts federates named in groups and budgets. Throws Error on passing the limit, and AlreadyReported
/// after.
void count_mentions(Draft& draft, std::size_t more);

}  // namespace tw::config
