#include "config/csv.hpp"

#include <csv.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <memory>
#include <regex>

#include "config/limits.hpp"
#include "config/problems.hpp"

namespace tw::config {
namespace {

/// What libcsv's callbacks fill in. They must not throw, so the row is judged after they return.
struct Row {
  std::vector<std::string> cells;
  bool ended = false;

  static void add_cell(void* text, std::size_t size, void* self) {
    auto& cells = static_cast<Row*>(self)->cells;
    if (cells.size() <= limits::columns) cells.emplace_back(std::string_view{static_cast<char*>(text), size});
  }
  static void end(int /*terminator*/, void* self) { static_cast<Row*>(self)->ended = true; }
};

/// Removes the first line from `text`, and returns it with its ending.
std::string_view take_line(std::string_view& text) {
  const auto* const end = std::ranges::find_if(text, [](char byte) { return byte == '\r' || byte == '\n'; });
  const auto length = static_cast<std::size_t>(end - text.begin());
  const std::string_view line = text.substr(0, length + (text.substr(length).starts_with("\r\n") ? 2 : 1));
  text.remove_prefix(line.size());
  return line;
}

void check_utf8(std::string_view line, Location location) {
  try {
    boost::locale::conv::utf_to_utf<char>(line.begin(), line.end(), boost::locale::conv::stop);
  } catch (const boost::locale::conv::conversion_error&) {
    throw LocatedError(location, "this line is not UTF-8; save the file with that encoding");
  }
}

/// The first of comma, semicolon and tab that the line of column names has.
char separator_of(std::string_view text) {
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(" \t\r\n")));
  const std::string_view names = take_line(text);
  for (const char separator : {',', ';', '\t'}) {
    if (names.find(separator) != std::string_view::npos) return separator;
  }
  return ',';
}

/// Spreadsheets avoid commas between cells where the comma is the decimal sign, and a point marks thousands.
void check_unambiguous(const std::string& cell, Location location) {
  constexpr std::size_t longest = 12;
  static const std::regex thousands_or_fraction{R"(-?[1-9]\d{0,2}\.\d{3}( ?[a-z]+)?)"};
  if (cell.size() > longest || cell.find('.') == std::string::npos) return;
  if (!std::regex_match(cell, thousands_or_fraction)) return;
  throw LocatedError(location, fmt::format("the point in \"{}\" could mark thousands or a fraction; leave it "
                                           "out, add a 0 to the fraction, or separate cells by commas",
                                           cell));
}

}  // namespace

void read_csv(std::string_view text, std::uint32_t file, const RowReader& on_row) {
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI);
  const char separator = separator_of(text);
  csv_set_delim(&parser, separator);
  const std::unique_ptr<csv_parser, void (*)(csv_parser*)> release{&parser, csv_free};

  Row row;
  std::uint32_t row_line = 1;
  for (std::uint32_t line = 1; !text.empty(); ++line) {
    const std::string_view bytes = take_line(text);
    check_utf8(bytes, {file, line});
    if (line == 1 && bytes.starts_with("sep=")) continue;  // Excel's note of the separator.
    if (row.cells.empty() && parser.entry_pos == 0) row_line = line;
    if (csv_parse(&parser, bytes.data(), bytes.size(), Row::add_cell, Row::end, &row) != bytes.size() ||
        (text.empty() && csv_fini(&parser, Row::add_cell, Row::end, &row) != 0)) {
      throw LocatedError(
          {file, row_line},
          "a double quote is out of place or never closed; a quote inside a quoted cell is written twice");
    }
    if (!row.ended) continue;
    if (separator != ',') {
      for (const std::string& cell : row.cells) check_unambiguous(cell, {file, row_line});
    }
    if (!std::ranges::all_of(row.cells, &std::string::empty)) on_row(row_line, row.cells);
    row.cells.clear();
    row.ended = false;
  }
}

}  // namespace tw::config
