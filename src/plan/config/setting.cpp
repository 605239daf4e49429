#include "config/setting.hpp"

#include <algorithm>

#include "base/text.hpp"
#include "config/suggest.hpp"

namespace tw::config {
namespace {

const std::vector<std::string>& form_keys() {
  static const std::vector<std::string> keys{"column", "cycle", "start", "step"};
  return keys;
}

bool has_any(const Value& record, std::span<const std::string> keys) {
  return std::ranges::any_of(keys, [&](const std::string& key) { return record.contains(key); });
}

}  // namespace

Setting::Setting(Value given, const Rows& rows, std::span<const std::string> own_fields) : rows_(rows) {
  const bool is_record = !own_fields.empty() && (has_any(given, own_fields) || !has_any(given, form_keys()));
  if (!given.is_object() || is_record) {
    cycle_.push_back(std::move(given));
    return;
  }
  for (const auto& entry : given.items()) {
    if (std::ranges::find(form_keys(), entry.key()) != form_keys().end()) continue;
    throw Error("there is no key \"{}\"{}", entry.key(), suggest(entry.key(), form_keys()));
  }
  if (given.size() == 1 && given.contains("cycle")) {
    cycle_ = given["cycle"];
    if (!cycle_.is_array() || cycle_.empty()) throw Error("cycle takes a list of one value or more");
  } else if (given.size() == 1 && given.contains("column")) {
    form_ = Form::column;
    column_name_ = as_text(given["column"]);
    if (rows.table == nullptr) {
      throw Error("the column \"{}\" needs a data table, and no \"rows\" applies here", column_name_);
    }
    column_ = rows.table->column(column_name_);
  } else if (given.contains("step") && given.size() == 1 + given.count("start")) {
    read_steps(given);
  } else {
    throw Error("expected one of {{ column = ... }}, {{ cycle = [...] }} and {{ start = ..., step = ... }}");
  }
}

void Setting::read_steps(const Value& given) {
  form_ = Form::step;
  steps_are_durations_ = given["step"].is_string();
  const auto number = [&](const Value& value) -> std::int64_t {
    if (steps_are_durations_) return as_duration(value).count();
    if (!value.is_number_integer()) throw Error("start and step are both whole numbers, or both durations");
    return value.get<std::int64_t>();
  };
  step_ = number(given["step"]);
  if (given.contains("start")) start_ = number(given["start"]);
}

Value Setting::at(std::uint32_t item, Cells cells) const {
  if (form_ == Form::cycle) return cycle_[item];
  if (form_ == Form::column) {
    const std::string_view cell = rows_.table->cell(rows_.row(item), column_);
    if (cell.empty()) return {};
    return cells == Cells::text ? Value(cell) : Value(rows_.table->plain_number(rows_.row(item), column_));
  }
  std::int64_t value = 0;
  if (__builtin_mul_overflow(step_, rows_.index(item), &value) ||
      __builtin_add_overflow(value, start_, &value)) {
    throw Error("the value is too large");
  }
  return steps_are_durations_ ? Value(to_text(Duration{value})) : Value(value);
}

void Setting::refuse(std::uint32_t item, const Error& error) const {
  if (form_ == Form::cycle) throw Error("{}", error.what());
  if (form_ == Form::step) throw Error("at index {}: {}", rows_.index(item), error.what());
  throw LocatedError(rows_.table->location(rows_.row(item)),
                     fmt::format("{} in the column \"{}\": {}",
                                 config::quoted(Value(rows_.table->cell(rows_.row(item), column_))),
                                 column_name_, error.what()));
}

}  // namespace tw::config
