#pragma once

// A key whose value may differ between the members of a bank, or the connections of one declaration.

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "config/table.hpp"

namespace tw::config {

/// What one declaration expands to: `count` items, each of which may stand for a row of a table.
struct Rows {
  std::uint32_t count = 0;
  const Table* table = nullptr;
  std::vector<std::uint32_t> in_table;  // Each item's row. Empty if they are the same.
  std::vector<std::uint32_t> indices;   // What cycles and steps count for each item. Empty if it is the item.

  [[nodiscard]] std::uint32_t index(std::uint32_t item) const {
    return indices.empty() ? item : indices[item];
  }
  [[nodiscard]] std::uint32_t row(std::uint32_t item) const {
    return in_table.empty() ? item : in_table[item];
  }
};

/// A value for each item, as a list that repeats. It holds nothing where the default applies.
template <class T>
struct Each {
  std::vector<std::optional<T>> values;

  [[nodiscard]] const T* find(std::uint32_t item) const {
    if (values.empty()) return nullptr;
    const std::optional<T>& value = values[item % values.size()];
    return value ? &*value : nullptr;
  }

  void apply(std::uint32_t item, T& target) const {
    if (const T* value = find(item)) target = *value;
  }
};

/// Whether a cell that is a number as some spreadsheet writes it is first put in the plain form.
enum class Cells { numbers, text };

/// A constant, or one of the forms { column }, { cycle } and { start, step }. Its functions throw Error.
class Setting {
 public:
  /// A table with a key among `own_fields` is a constant record, whatever the key is called.
  Setting(Value given, const Rows& rows, std::span<const std::string> own_fields = {});
  static Setting column(const std::string& name, const Rows& rows) { return {{{"column", name}}, rows}; }

  /// Stops at the first value that is refused, so that a mistake is not listed once for each member.
  template <class Convert>
  [[nodiscard]] auto convert(Convert to_result, Cells cells = Cells::numbers) const {
    Each<decltype(to_result(Value{}))> each;
    const std::uint32_t count =
        form_ == Form::cycle ? static_cast<std::uint32_t>(cycle_.size()) : rows_.count;
    each.values.resize(count);
    for (std::uint32_t item = 0; item < count; ++item) {
      try {
        if (const Value value = at(item, cells); !value.is_null()) each.values[item] = to_result(value);
      } catch (const Error& error) {
        refuse(item, error);
      }
    }
    if (form_ == Form::cycle && count > 1 && !rows_.indices.empty()) {
      const auto cycle = std::exchange(each.values, {});
      for (const std::uint32_t index : rows_.indices) each.values.push_back(cycle[index % count]);
    }
    return each;
  }

 private:
  enum class Form { cycle, column, step };

  void read_steps(const Value& given);
  [[nodiscard]] Value at(std::uint32_t item, Cells cells) const;
  [[noreturn]] void refuse(std::uint32_t item, const Error& error) const;

  const Rows& rows_;
  Form form_ = Form::cycle;
  Value cycle_;
  std::string column_name_;
  std::size_t column_ = 0;
  std::int64_t start_ = 0;
  std::int64_t step_ = 0;
  bool steps_are_durations_ = false;
};

/// Holds nothing if the key is absent or wrong.
template <class Convert>
auto read_each(const Section& section, std::string_view key, const Rows& rows, Convert convert,
               std::span<const std::string> own_fields = {}, Cells cells = Cells::numbers) {
  using Result = Each<decltype(convert(Value{}))>;
  const auto read = [&](const Value& given) {
    return Setting{given, rows, own_fields}.convert(convert, cells);
  };
  return section.get(key, read).value_or(Result{});
}

}  // namespace tw::config
