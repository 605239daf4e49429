// Who a table's row is, by its key; and marks that show whether a row without one was edited.

#include <xxhash.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "config/draft.hpp"
#include "model/member_name.hpp"

namespace tw::config {
namespace {

/// Those who were there before keep their indices, and no index is given twice. So whatever is derived from
/// one stays with its member. A bank that gets its first keys keeps its order.
void give_indices(Bank& bank, const Roster& roster, const Plan* stored) {
  std::vector<std::uint32_t>& indices = bank.rows.indices;
  indices.assign(bank.rows.count, none);
  for (const ShardSpec& shard :
       stored != nullptr ? std::span{stored->shards} : std::span<const ShardSpec>{}) {
    for (const FederateSpec& was : shard.federates) {
      if (!was.keyed() || bank_of(was.name) != bank.name()) continue;
      bank.indices_used = was.indices_used;
      if (const std::uint32_t member = roster.find(key_of(was.name)); member != none)
        indices[member] = was.index;
    }
  }
  for (std::uint32_t& index : indices) {
    if (index == none) index = bank.indices_used++;
  }
}

std::uint64_t mark_of(const Table& table, std::uint32_t row, std::size_t column) {
  const std::string_view cell = table.cell(row, column);
  if (cell.empty()) return 0;
  const std::string text = fmt::format("{}\n{}", boost::to_lower_copy(table.columns()[column]), cell);
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace

void read_keys(const Draft& draft, Bank& bank, const std::string& column_name) {
  const Table* table = bank.rows.table;
  if (table == nullptr) throw Error("a key is a column of the bank's \"rows\", and it has none");
  const std::size_t column = table->column(column_name);
  std::vector<std::string> keys;
  keys.reserve(table->size());
  for (std::uint32_t row = 0; row < table->size(); ++row) keys.emplace_back(table->cell(row, column));
  Roster roster{bank.name(), std::move(keys)};
  for (std::uint32_t row = 0; row < table->size(); ++row) {
    try {
      check_key(roster.key(row));
      if (const std::uint32_t first = roster.find(roster.key(row)); first != row)
        throw Error("the key \"{}\" is also that of the row at line {}", roster.key(row),
                    table->location(first).line);
    } catch (const Error& error) {
      throw LocatedError(table->location(row), error.what());
    }
  }
  give_indices(bank, roster, draft.stored);
  bank.key_column = column;
  bank.roster = std::move(roster);
}

void mark_rows(Draft& draft) {
  for (const Bank& bank : draft.banks) {
    if (bank.rows.table == nullptr) continue;
    const Table& table = *bank.rows.table;
    for (std::uint32_t row = 0; row < table.size(); ++row) {
      RowMarks& marks = draft.federation.federates[bank.first + row].row;
      if (bank.roster) {
        const std::string column = boost::to_lower_copy(table.columns()[bank.key_column]);
        marks.key_column = XXH3_64bits(column.data(), column.size());
        marks.key = mark_of(table, row, bank.key_column);
      }
      marks.whole = 1;
      for (std::size_t column = 0; column < table.columns().size(); ++column)
        marks.whole += mark_of(table, row, column);
    }
  }
}

}  // namespace tw::config
