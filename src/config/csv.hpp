#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace tw::config {

using RowReader = std::function<void(std::uint32_t line, const std::vector<std::string>& cells)>;

/// Calls `on_row` for each row that has a cell with something in it. Throws a LocatedError in `file`.
void read_csv(std::string_view text, std::uint32_t file, const RowReader& on_row);

}  // namespace tw::config
