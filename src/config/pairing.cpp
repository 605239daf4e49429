#include "config/pairing.hpp"

#include <algorithm>
#include <numeric>

#include "config/limits.hpp"
#include "config/select.hpp"

namespace tw::config {
namespace {

std::uint32_t size_of(const End& end) { return static_cast<std::uint32_t>(end.members.size()); }

/// The items are the members of the first end that is not a single federate, and its table is theirs.
Rows rows_of_members(std::span<const End> ends) {
  const End* leader = nullptr;
  for (const End& end : ends) {
    if (!end.column && (leader == nullptr || size_of(*leader) == 1)) leader = &end;
  }
  if (leader == nullptr) throw Error("with a column at every end, \"rows\" must name the table");
  for (const End& end : ends) {
    if (end.column || size_of(end) != size_of(*leader) || end.bank->rows.table == nullptr) continue;
    return {size_of(end), end.bank->rows.table, end.members};
  }
  return {.count = size_of(*leader)};
}

void read_column(End& end, const Rows& rows) {
  const auto as_member = [&](const Value& cell) {
    const std::uint32_t index = as_whole(cell, 0, limits::federates);
    if (index < end.bank->rows.count) return index;
    throw Error("there is no {}[{}]: the bank has {}, counted from 0", end.bank->name(), index,
                end.bank->rows.count);
  };
  for (const auto& member : Setting::column(*end.column, rows).convert(as_member).values) {
    end.members.push_back(member.value_or(none));
  }
}

void refuse_columns(std::span<const End> ends, std::string_view key) {
  if (std::ranges::any_of(ends, [](const End& end) { return end.column.has_value(); })) {
    throw Error("{} cannot take federates from a column", key);
  }
}

}  // namespace

End End::resolve(const Bank& bank, const Pattern& pattern) {
  End end{.bank = &bank};
  if (!pattern.subscript) {
    end.members.resize(bank.rows.count);
    std::iota(end.members.begin(), end.members.end(), 0);
  } else if (!bank.indexed) {
    throw Error("{} is one federate, not a bank", bank.name());
  } else if (pattern.by_column()) {
    end.column = pattern.subscript;
  } else {
    end.members = select_members(*pattern.subscript, bank.name(), bank.rows.count);
  }
  return end;
}

Rows pair_in_order(std::span<End> ends, const Table* table) {
  Rows rows = table != nullptr ? Rows{table->size(), table} : rows_of_members(ends);
  for (End& end : ends) {
    if (end.column) {
      read_column(end, rows);
    } else if (size_of(end) != 1 && size_of(end) != rows.count) {
      throw Error("{} of {} cannot be paired with {} {}; name as many, or one, or a column that picks them",
                  size_of(end), end.bank->name(), rows.count, table != nullptr ? "rows" : "at the other end");
    }
  }
  return rows;
}

Rows pair_as_chains(std::span<End, 2> ends, std::uint32_t length) {
  refuse_columns(ends, "a chain");
  auto& receivers = ends[1].members;
  if (ends[0].members.size() != receivers.size()) {
    throw Error("a chain's two ends must name as many federates, not {} and {}", size_of(ends[0]),
                size_of(ends[1]));
  }
  Rows rows = rows_of_members(ends);
  if (length == none) length = std::max(rows.count, 1U);
  if (rows.count % length != 0)
    throw Error("{} federates do not make whole chains of {}", rows.count, length);
  for (std::uint32_t i = 0; i < rows.count; ++i)
    receivers[i] = (i + 1) % length == 0 ? none : receivers[i + 1];
  return rows;
}

Rows pair_all(std::span<End, 2> ends) {
  refuse_columns(ends, "all_pairs");
  const std::uint64_t count = std::uint64_t{size_of(ends[0])} * size_of(ends[1]);
  if (count > limits::connections) {
    throw Error("this makes {} connections; the limit is {}", count, limits::connections);
  }
  const auto senders = std::exchange(ends[0].members, {});
  const auto receivers = std::exchange(ends[1].members, {});
  for (const std::uint32_t sender : senders) {
    ends[0].members.insert(ends[0].members.end(), receivers.size(), sender);
    ends[1].members.insert(ends[1].members.end(), receivers.begin(), receivers.end());
  }
  return {.count = static_cast<std::uint32_t>(count)};
}

void count_mentions(Draft& draft, std::size_t more) {
  if (draft.mentions > limits::mentions) throw AlreadyReported{};
  draft.mentions += more;
  if (draft.mentions > limits::mentions) {
    throw Error("groups and budgets name more than the limit of {} federates here", limits::mentions);
  }
}

void add_group(Draft& draft, std::vector<Grouping>& groups, std::vector<FederateId> federates,
               Location location) {
  count_mentions(draft, federates.size());
  sort_distinct(federates);
  if (federates.size() > 1) groups.push_back({std::move(federates), location});
}

void sort_distinct(std::vector<FederateId>& federates) {
  std::ranges::sort(federates);
  federates.erase(std::unique(federates.begin(), federates.end()), federates.end());
}

}  // namespace tw::config
