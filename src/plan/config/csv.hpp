#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace tw::config {

using RowReader = std::function<void(std::uint32_t line, const std::vector<std::string>& cells)>;

struct CsvLayout {
  char separator = ',';
  std::uint32_t header_line = 1;  // Above it are titles and notes.
  std::size_t columns = 0;
};

/// The header is the row that names most of the columns that are `wanted`, which are in lower case.
CsvLayout find_layout(std::string_view text, const std::set<std::string>& wanted);

/// Calls `on_row` for each row from the header on that has a cell with something in it. Throws a LocatedError
/// in `file`.
void read_csv(std::string_view text, CsvLayout layout, std::uint32_t file, const RowReader& on_row);

}  // namespace tw::config
