#include "config/table.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <set>

#include "config/csv.hpp"
#include "config/limits.hpp"
#include "config/read_file.hpp"
#include "config/suggest.hpp"
#include "config/table_ending.hpp"

namespace tw::config {
namespace {

Table from_inline_rows(const toml::array& rows, std::uint32_t line) {
  std::set<std::string> names;
  for (const toml::node& row : rows) {
    if (!row.is_table()) throw Error("each row is a table, such as {{ zone = 0 }}");
    for (const auto& [name, cell] : *row.as_table()) names.emplace(name.str());
  }
  Table table{fmt::format("the rows at line {}", line), 0};
  if (rows.empty()) return table;
  if (names.empty()) throw Error("the rows have no columns");
  table.add_row(line, {names.begin(), names.end()});
  for (const toml::node& row : rows) {
    std::vector<std::string> cells;
    for (const std::string& name : names) {
      const toml::node* cell = row.as_table()->get(name);
      const Value value = cell != nullptr ? to_value(*cell) : Value("");
      cells.push_back(value.is_string() ? value.get<std::string>() : value.dump());
    }
    table.add_row(row.source().begin.line, cells);
  }
  return table;
}

void add_wanted(const toml::node& node, std::string_view key, std::set<std::string>& wanted) {
  if (const toml::table* table = node.as_table()) {
    for (const auto& [name, value] : *table) add_wanted(value, name.str(), wanted);
  } else if (const toml::array* list = node.as_array(); list != nullptr && key != "rows") {
    for (const toml::node& item : *list) add_wanted(item, key, wanted);
  } else if (const auto* text = node.as_string()) {
    std::vector<std::string> parts;
    if (key == "column" || key == "key") wanted.insert(boost::to_lower_copy(**text));
    if (key == "from" || key == "to" || key == "each") boost::split(parts, **text, boost::is_any_of("[]"));
    for (std::size_t inside = 1; inside < parts.size(); inside += 2) {
      if (is_word(parts[inside])) wanted.insert(boost::to_lower_copy(parts[inside]));
    }
  }
}

}  // namespace

void Table::set_header(std::uint32_t line, const std::vector<std::string>& cells) {
  const auto refuse = [&](const std::string& text) { throw LocatedError({file_, line}, text); };
  if (cells.size() > limits::columns) refuse(fmt::format("a table has at most {} columns", limits::columns));
  if (cells.size() == 1 && cells[0].find('|') != std::string::npos) {
    refuse("the columns must be separated by commas, semicolons or tabs");
  }
  std::set<std::string_view> seen;
  for (const std::string& name : cells) {
    if (!name.empty() && !seen.insert(name).second) refuse(fmt::format("two columns are named \"{}\"", name));
  }
  columns_ = cells;
}

void Table::add_row(std::uint32_t line, const std::vector<std::string>& cells) {
  if (!has_header()) return set_header(line, cells);
  const auto refuse = [&](const std::string& text) { throw LocatedError({file_, line}, text); };
  if (cells.size() != columns_.size()) {
    refuse(
        fmt::format("this row has {} cells, but the header names {} columns", cells.size(), columns_.size()));
  }
  if (size() == limits::rows) refuse(fmt::format("a table has at most {} rows", limits::rows));
  lines_.push_back(line);
  for (const std::string& cell : cells) {
    text_ += cell;
    starts_.push_back(static_cast<std::uint32_t>(text_.size()));
  }
}

std::optional<std::size_t> Table::find_column(std::string_view name) const {
  auto found = std::ranges::find(columns_, name);
  const auto alike = [&](const std::string& column) { return boost::iequals(column, name); };
  if (found == columns_.end() && std::ranges::count_if(columns_, alike) == 1)
    found = std::ranges::find_if(columns_, alike);
  if (found == columns_.end()) return std::nullopt;
  return found - columns_.begin();
}

std::size_t Table::column(std::string_view name) const {
  if (const auto found = find_column(name); found || !has_header()) return found.value_or(0);
  std::vector<std::string> named = columns_;
  std::erase(named, "");
  throw Error("there is no column \"{}\" in {}{}", name, name_, suggest(name, named));
}

std::string Table::plain_number(std::uint32_t row, std::size_t column) const {
  const auto [known, is_new] = signs_.try_emplace(column);
  std::set<DecimalSign>& signs = known->second;
  if (is_new) {
    for (std::uint32_t each = 0; each < size(); ++each) signs.insert(decimal_sign_of(cell(each, column)));
    signs.erase(DecimalSign::unknown);
  }
  const std::string_view text = cell(row, column);
  DecimalSign sign = signs.size() == 1 ? *signs.begin() : DecimalSign::unknown;
  if (signs.empty() && commas_ && text.find(',') == std::string_view::npos) sign = DecimalSign::point;
  return config::plain_number(text, sign);
}

std::string_view Table::cell(std::uint32_t row, std::size_t column) const {
  const std::size_t at = row * columns_.size() + column;
  return std::string_view{text_}.substr(starts_[at], starts_[at + 1] - starts_[at]);
}

Tables::Tables(std::filesystem::path folder, const toml::table& document, Problems& problems)
    : folder_(std::move(folder)), problems_(problems) {
  add_wanted(document, {}, wanted_);
}

const Table* Tables::rows_of(const Section& section) {
  if (!section.has("rows")) return nullptr;
  const toml::node& rows = section.node("rows");
  const Table* table = nullptr;
  section.attempt("rows", [&] {
    if (rows.is_string()) {
      table = from_file(rows.as_string()->get());
    } else if (rows.is_array()) {
      table = &tables_.emplace_back(from_inline_rows(*rows.as_array(), section.location("rows").line));
    } else {
      throw Error("expected the path of a CSV file, or a list of rows");
    }
  });
  if (table == nullptr) throw AlreadyReported{};
  return table;
}

const Table* Tables::from_file(const std::string& name) {
  const std::filesystem::path path = (folder_ / name).lexically_normal();
  const auto [entry, is_new] = files_.try_emplace(path, nullptr);
  if (!is_new) return entry->second;
  const std::string text = read_file(path, limits::csv_bytes);
  const std::uint32_t file = problems_.add_file(path.string());
  const CsvLayout layout = find_layout(text, wanted_);
  Table table{fmt::format("line {} of {}", layout.header_line, name), file,
              layout.separator == ',' && layout.columns > 1};
  read_csv(text, layout, file, [&](std::uint32_t line, const auto& cells) { table.add_row(line, cells); });
  refuse_totals_and_notes(table);
  if (!table.has_header()) throw Error("{} is empty; its first line must name the columns", name);
  return entry->second = &tables_.emplace_back(std::move(table));
}

}  // namespace tw::config
