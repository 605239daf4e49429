#include "config/pairing.hpp"

#include <algorithm>
#include <boost/algorithm/string/erase.hpp>
#include <numeric>

#include "config/limits.hpp"
#include "config/select.hpp"

namespace tw::config {
namespace {

std::uint32_t size_of(const End& end) { return static_cast<std::uint32_t>(end.members.size()); }

void refuse_unknown_keys(std::span<const End> ends) {
  for (const End& end : ends) end.refuse_unknown_key();
}

bool is_whole_with_keys(const End& end) { return !end.subscript && end.bank->roster; }

bool is_range_of_keys(const End& end) {
  return end.bank->roster && end.subscript && end.subscript->find("..") != std::string::npos;
}

/// An edit of its table changes who its members are.
bool follows_keys(const End& end) { return is_whole_with_keys(end) || is_range_of_keys(end); }

[[noreturn]] void refuse_unmatched(const std::string& has, const std::string& lacks, const std::string& key) {
  throw Error(
      "banks with keys are paired by them, and there is {0}[{2}] but no {1}[{2}]; add it, or name a column "
      "that picks them",
      has, lacks, key);
}

/// The items are the members of the first end that is not a single federate, and its table is theirs.
Rows rows_of_members(std::span<const End> ends) {
  const End* leader = nullptr;
  for (const End& end : ends) {
    if (!end.column && (leader == nullptr || size_of(*leader) == 1)) leader = &end;
  }
  if (leader == nullptr) {
    refuse_unknown_keys(ends);
    throw Error("with a column at every end, \"rows\" must name the table");
  }
  for (const End& end : ends) {
    if (end.column || size_of(end) != size_of(*leader) || end.bank->rows.table == nullptr) continue;
    Rows rows{size_of(end), end.bank->rows.table, end.members};
    if (is_whole_with_keys(end)) {
      for (const std::uint32_t member : end.members) rows.indices.push_back(end.bank->rows.index(member));
    }
    return rows;
  }
  return {.count = size_of(*leader)};
}

/// Puts the members of `whole`, a whole bank, in the order of those of `other` that have the same keys.
void match_keys(End& whole, const Roster& roster, const End& other) {
  const std::string& name = whole.bank->name();
  const std::string& other_name = other.bank->name();
  if (!other.bank->roster) {
    throw Error(
        "{0} has keys and {1} has none, so their members cannot be paired; give {1} the same rows and key, "
        "or name a column that picks them",
        name, other_name);
  }
  const Roster& others = *other.bank->roster;
  std::vector<bool> paired(size_of(whole));
  whole.members.clear();
  for (const std::uint32_t member : other.members) {
    whole.members.push_back(roster.find(others.key(member)));
    if (whole.members.back() == none) refuse_unmatched(other_name, name, others.key(member));
    paired[whole.members.back()] = true;
  }
  if (const auto left = std::ranges::find(paired, false); left != paired.end())
    refuse_unmatched(name, other_name, roster.key(left - paired.begin()));
}

std::vector<std::string> keys_of(const End& end) {
  std::vector<std::string> keys;
  keys.reserve(end.members.size());
  for (const std::uint32_t member : end.members) keys.push_back(end.bank->roster->key(member));
  return keys;
}

/// Ranges pair by place, so that each member can follow another. But if they are written alike, or pair any
/// member with its namesake, a row that one table lacks would shift those after it.
void check_ranges_agree(const End& one, const End& other) {
  std::vector<std::string> ours = keys_of(one);
  std::vector<std::string> theirs = keys_of(other);
  const bool pairs_namesakes =
      std::ranges::mismatch(ours, theirs, std::ranges::not_equal_to{}).in1 - ours.begin() <
      std::min(std::ssize(ours), std::ssize(theirs));
  const bool alike =
      boost::erase_all_copy(*one.subscript, " ") == boost::erase_all_copy(*other.subscript, " ");
  if (!alike && !pairs_namesakes) return;
  std::ranges::sort(ours);
  std::ranges::sort(theirs);
  for (const std::string& key : ours) {
    if (!std::ranges::binary_search(theirs, key)) refuse_unmatched(one.bank->name(), other.bank->name(), key);
  }
  for (const std::string& key : theirs) {
    if (!std::ranges::binary_search(ours, key)) refuse_unmatched(other.bank->name(), one.bank->name(), key);
  }
}

/// One member stands for every item, unless it is all that is left of a bank that pairs with another by key.
bool stands_for_all(const End& end, std::span<const End> ends) {
  return size_of(end) == 1 && (!follows_keys(end) || std::ranges::count_if(ends, follows_keys) == 1);
}

void line_up_keys(std::span<End> ends) {
  std::vector<End*> many;
  for (End& end : ends) {
    if (!end.column && !stands_for_all(end, ends)) many.push_back(&end);
  }
  // Any end whose order the file gives comes first, and the rest follow it.
  std::ranges::stable_partition(many, [](const End* end) { return !is_whole_with_keys(*end); });
  for (End* end : many) {
    const std::optional<Roster>& roster = end->bank->roster;
    if (end == many.front()) continue;
    if (!end->subscript && roster) match_keys(*end, *roster, *many.front());
    if (is_range_of_keys(*end) && is_range_of_keys(*many.front())) check_ranges_agree(*many.front(), *end);
  }
}

void read_column(End& end, const std::string& column, const Rows& rows) {
  const Bank& bank = *end.bank;
  if (rows.table == nullptr || (rows.table->has_header() && !rows.table->find_column(column)))
    end.refuse_unknown_key();
  const auto as_member = [&](const Value& cell) {
    if (bank.roster) return bank.roster->at(as_text(cell));
    const std::uint32_t index = as_whole(cell, 0, limits::federates);
    if (index < bank.rows.count) return index;
    throw Error("there is no {}[{}]: the bank has {}, counted from 0", bank.name(), index, bank.rows.count);
  };
  for (const auto& member :
       Setting::column(column, rows).convert(as_member, bank.roster ? Cells::text : Cells::numbers).values) {
    end.members.push_back(member.value_or(none));
  }
}

void refuse_columns(std::span<const End> ends, std::string_view key) {
  refuse_unknown_keys(ends);
  if (std::ranges::any_of(ends, [](const End& end) { return end.column.has_value(); })) {
    throw Error("{} cannot take federates from a column", key);
  }
}

/// Refuses what an edit of a table could turn into other wiring, unnoticed.
void check_keys_decide(const End& end, const Rows& rows, bool rows_given) {
  const Bank& bank = *end.bank;
  if (!bank.roster || end.column || rows.table == nullptr) return;
  if (end.subscript && rows.table->find_column(*end.subscript))
    throw Error("in {}[{}], the name is both a member's key and a column; rename the column", bank.name(),
                *end.subscript);
  if (rows_given && !end.subscript && size_of(end) != 1 && rows.table != bank.rows.table)
    throw Error("{0} has keys, so each of these rows must name its member: write {0}[COLUMN]", bank.name());
}

}  // namespace

End End::resolve(const Bank& bank, const Pattern& pattern) {
  End end{.bank = &bank, .subscript = pattern.subscript};
  if (!pattern.subscript) {
    end.members.resize(bank.rows.count);
    std::iota(end.members.begin(), end.members.end(), 0);
    return end;
  }
  if (!bank.indexed) throw Error("{} is one federate, not a bank", bank.name());
  const std::string& subscript = *pattern.subscript;
  const bool has_keys =
      bank.roster && (bank.roster->find(subscript) != none || subscript.find(',') != std::string::npos ||
                      subscript.find("..") != std::string::npos);
  if (pattern.by_column() && !has_keys) {
    end.column = subscript;
  } else {
    end.members = bank.roster ? bank.roster->select(subscript)
                              : select_members(subscript, bank.name(), bank.rows.count);
  }
  return end;
}

Rows pair_in_order(std::span<End> ends, const Table* table) {
  if (table == nullptr) line_up_keys(ends);
  Rows rows = table != nullptr ? Rows{table->size(), table} : rows_of_members(ends);
  for (End& end : ends) {
    check_keys_decide(end, rows, table != nullptr);
    if (end.column) {
      read_column(end, *end.column, rows);
    } else if (size_of(end) != 1 && size_of(end) != rows.count) {
      throw Error("{} of {} cannot be paired with {} {}; name as many, or one, or a column that picks them",
                  size_of(end), end.bank->name(), rows.count, table != nullptr ? "rows" : "at the other end");
    }
  }
  return rows;
}

Rows pair_as_chains(std::span<End, 2> ends, std::uint32_t length) {
  refuse_columns(ends, "a chain");
  line_up_keys(ends);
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
