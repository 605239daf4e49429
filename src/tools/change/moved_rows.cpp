#include "change/moved_rows.hpp"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <unordered_map>

#include "config/value.hpp"
#include "model/member_name.hpp"
#include "module/json.hpp"

namespace tw::change {
namespace {

using Members = std::vector<FederateId>;
using Banks = std::map<std::string_view, Members>;
using Marks = std::vector<std::uint64_t>;  // One for each member.

struct Move {
  std::size_t from = 0;
  std::size_t to = 0;
};

Banks banks_of(const Atlas& atlas) {
  Banks banks;
  for (FederateId id = 0; id < atlas.size(); ++id) banks[bank_of(atlas.federate(id).name)].push_back(id);
  return banks;
}

/// A row that has left its place and stands in another. An edit that makes a row like one that stays is no
/// move.
std::optional<Move> find_move(const Marks& before, const Marks& after) {
  std::unordered_map<std::uint64_t, std::size_t> left;
  for (std::size_t row = 0; row < before.size(); ++row) {
    if (row >= after.size() || after[row] != before[row]) left.emplace(before[row], row);
  }
  for (std::size_t row = 0; row < after.size(); ++row) {
    if (row < before.size() && after[row] == before[row]) continue;
    if (const auto found = left.find(after[row]); found != left.end()) return Move{found->second, row};
  }
  return std::nullopt;
}

bool share_any(const Marks& before, const Marks& after) {
  const std::set<std::uint64_t> known{before.begin(), before.end()};
  return std::ranges::any_of(after, [&](std::uint64_t mark) { return mark != 0 && known.contains(mark); });
}

bool are_words(const Marks& labels) {
  return std::ranges::any_of(labels,
                             [](std::uint64_t label) { return (label & config::word_label_bits) != 0; });
}

/// A bank on one side of the change.
struct Side {
  const Atlas& atlas;
  const Banks& banks;
  const Members& members;

  [[nodiscard]] Marks marks(std::uint64_t RowMarks::*which) const {
    Marks all;
    for (const FederateId id : members) all.push_back(atlas.federate(id).row.*which);
    return all;
  }
};

using Columns = std::map<std::string, std::vector<std::string>>;

/// What is left of a table in the plan. `id_before` numbers the peers alike on both sides.
template <class Number>
Columns settings_of(const Side& side, const Number& id_before) {
  const Atlas& atlas = side.atlas;
  Columns columns;
  for (const FederateId id : side.members) {
    const FederateSpec& spec = atlas.federate(id);
    const abi::TypeInfo& type = atlas.type(id);
    if (!type.params.nodes.empty()) {
      const nlohmann::json params = module::to_json(type.params, spec.params);
      for (const auto& [name, value] : params.items())
        columns["param " + name].push_back(value.is_string() ? value.template get<std::string>()
                                                             : value.dump());
    }
    for (std::size_t timer = 0; timer < spec.timers.size(); ++timer) {
      columns["offset " + type.timers[timer].name].push_back(
          std::to_string(spec.timers[timer].offset.count()));
      columns["period " + type.timers[timer].name].push_back(
          std::to_string(spec.timers[timer].period.count()));
    }
    // Pins count round the cluster, so with another number of nodes they cannot be compared.
    columns[fmt::format("pin of {}", atlas.plan().cluster.nodes.size())].push_back(
        atlas.shard(id).pinned ? std::to_string(atlas.shard(id).copies.front().node) : "");
    std::set<FederateId> hubs;
    const auto note = [&](FederateId peer) {
      if (side.banks.at(bank_of(atlas.federate(peer).name)).size() != side.members.size())
        hubs.insert(id_before(peer));
    };
    for (const audit::Source& source : atlas.sources(id)) note(source.sender);
    for (const FederateId receiver : atlas.receivers(id)) note(receiver);
    columns["hubs"].push_back(fmt::format("{}", fmt::join(hubs, " ")));
  }
  return columns;
}

void blend(Marks& marks, const std::vector<std::string>& cells) {
  for (std::size_t row = 0; row < cells.size(); ++row)
    marks[row] = std::hash<std::string>{}(fmt::format("{} {}", marks[row], cells[row]));
}

/// A setting's cells, before and after.
using EditedColumn = std::pair<std::vector<std::string>, std::vector<std::string>>;

/// None if a setting that stays in place has the rows' names. Any other that stays may be a cycle or a step,
/// and says nothing.
std::vector<EditedColumn> edited_settings(const Lineage& lineage, const Side& before, const Side& after) {
  const Columns old_columns = settings_of(before, std::identity{});
  const std::size_t common = std::min(before.members.size(), after.members.size());
  std::vector<EditedColumn> edited;
  for (const auto& [name, cells] :
       settings_of(after, [&](FederateId is) { return lineage.predecessor(is); })) {
    const auto old = old_columns.find(name);
    if (old == old_columns.end()) continue;
    if (!std::ranges::equal(std::span{cells}.first(common), std::span{old->second}.first(common))) {
      edited.emplace_back(old->second, cells);
    } else if (std::ranges::all_of(cells, config::is_word) &&
               std::set(cells.begin(), cells.end()).size() == cells.size()) {
      return {};
    }
  }
  return edited;
}

std::optional<Move> find_move_by_settings(const Lineage& lineage, const Side& before, const Side& after) {
  Marks old_marks(before.members.size());
  Marks new_marks(after.members.size());
  const std::vector<EditedColumn> edited = edited_settings(lineage, before, after);
  for (const auto& [old_cells, cells] : edited) {
    blend(old_marks, old_cells);
    blend(new_marks, cells);
  }
  return edited.empty() ? std::nullopt : find_move(old_marks, new_marks);
}

/// Whether one of its values has gone to another row.
bool has_moved(const EditedColumn& column) {
  const auto& [old_cells, cells] = column;
  Marks old_marks(old_cells.size());
  Marks new_marks(cells.size());
  blend(old_marks, old_cells);
  blend(new_marks, cells);
  return find_move(old_marks, new_marks).has_value();
}

/// A row that has other settings, and nothing to show that it stayed, may have come from another such place
/// or from past the end. Returns one for which that is so.
std::optional<std::size_t> find_doubtful_row(const Lineage& lineage, const Side& before, const Side& after) {
  const std::size_t common = std::min(before.members.size(), after.members.size());
  const Marks old_rows = before.marks(&RowMarks::whole);
  const Marks new_rows = after.marks(&RowMarks::whole);
  if (old_rows == new_rows) return std::nullopt;
  std::vector<EditedColumn> edited = edited_settings(lineage, before, after);
  const Marks old_labels = before.marks(&RowMarks::label);
  const Marks new_labels = after.marks(&RowMarks::label);
  const bool labels_hold = are_words(new_labels) || std::ranges::none_of(edited, has_moved);
  std::vector<std::size_t> strangers;
  for (std::size_t row = 0; row < common; ++row) {
    const bool named = labels_hold && old_labels[row] != 0 && old_labels[row] == new_labels[row];
    if (old_rows[row] != new_rows[row] && !named) strangers.push_back(row);
  }
  const auto is_uniform = [](const auto& cells) {
    return std::ranges::adjacent_find(cells, std::not_equal_to{}) == cells.end();
  };
  std::erase_if(edited,
                [&](const auto& column) { return is_uniform(column.first) && is_uniform(column.second); });
  std::erase_if(strangers, [&](std::size_t row) {
    return std::ranges::all_of(edited,
                               [&](const auto& column) { return column.first[row] == column.second[row]; });
  });
  const bool end_moved = before.members.size() != after.members.size();
  if (strangers.size() > 1 || (!strangers.empty() && end_moved && strangers.back() + 1 == common))
    return strangers.front();
  return std::nullopt;
}

/// By the best evidence that both plans have. One from before rows were marked has only their settings.
std::optional<Move> find_move(const Lineage& lineage, const Side& before, const Side& after) {
  const Marks old_labels = before.marks(&RowMarks::label);
  const Marks new_labels = after.marks(&RowMarks::label);
  if (share_any(old_labels, new_labels)) {
    if (const auto move = find_move(old_labels, new_labels); move || are_words(new_labels)) return move;
  }
  const Marks old_rows = before.marks(&RowMarks::whole);
  const Marks new_rows = after.marks(&RowMarks::whole);
  // A column that counts the rows hides those that have closed a gap.
  if (const auto move = find_move(old_rows, new_rows);
      move || (share_any(old_rows, new_rows) && new_rows.size() >= old_rows.size()))
    return move;
  return find_move_by_settings(lineage, before, after);
}

}  // namespace

std::vector<std::string> find_moved_rows(const Lineage& lineage) {
  const Banks old_banks = banks_of(lineage.before);
  const Banks new_banks = banks_of(lineage.after);
  std::vector<std::string> sentences;
  for (const auto& [name, members] : new_banks) {
    const auto old = old_banks.find(name);
    if (old == old_banks.end()) continue;
    const FederateSpec& first = lineage.after.federate(members.front());
    if (lineage.before.federate(old->second.front()).keyed()) {
      if (!first.keyed())
        sentences.push_back(fmt::format(
            "{} has lost its key, by which its members are known. Put it back, or give the bank another name",
            name));
      continue;
    }
    if (first.row.whole == 0) continue;
    const Side before{lineage.before, old_banks, old->second};
    const Side after{lineage.after, new_banks, members};
    constexpr std::string_view way_out =
        "Put the table back as it was, give the bank a `key` column in a change of its own, and then edit "
        "the "
        "table";
    if (const auto move = find_move(lineage, before, after)) {
      sentences.push_back(
          fmt::format("rows have moved in the table of {0}: that of {0}[{1}] stands where that of {0}[{2}] "
                      "belongs, so one member would get what another has saved. {3}",
                      name, move->from, move->to, way_out));
    } else if (const auto row = find_doubtful_row(lineage, before, after)) {
      sentences.push_back(fmt::format(
          "rows may have moved in the table of {0}: nothing shows that {0}[{1}] still has its own, so "
          "one member might get what another has saved. {2}",
          name, *row, way_out));
    }
  }
  return sentences;
}

}  // namespace tw::change
