#include "config/value.hpp"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cctype>
#include <cmath>
#include <regex>

#include "base/error.hpp"
#include "base/text.hpp"
#include "config/json_input.hpp"
#include "config/limits.hpp"

namespace tw::config {
namespace {

constexpr int deepest = 64;

bool may_mark_thousands(const std::string& text) {
  static const std::regex shape{R"(-?[1-9]\d{0,2}\.\d{3})"};
  return text.size() >= 5 && text.size() <= 8 && text[text.size() - 4] == '.' &&
         std::regex_match(text, shape);
}

/// Such a number stays text until the type that takes it is known.
bool may_pass_for_whole(const std::string& text) {
  return text.ends_with(".000") && may_mark_thousands(text);
}

Value convert(const toml::node& node, int depth) {
  if (depth > deepest) throw Error("the value is nested more than {} deep", deepest);
  // The parser has dropped the zeros of 2.000, but the width that it took gives them away.
  if (const auto* number = node.as_floating_point(); number != nullptr && std::trunc(**number) == **number) {
    std::string text = fmt::format("{:.3f}", **number);
    const toml::source_region& place = node.source();
    if (may_pass_for_whole(text) && place.end.column - place.begin.column == text.size()) return text;
  }
  return node.visit([&]<class Node>(const Node& typed) -> Value {
    if constexpr (toml::is_table<Node>) {
      Value record = Value::object();
      for (const auto& [key, field] : typed) record[std::string{key.str()}] = convert(field, depth + 1);
      return record;
    } else if constexpr (toml::is_array<Node>) {
      Value list = Value::array();
      for (const toml::node& item : typed) list.push_back(convert(item, depth + 1));
      return list;
    } else if constexpr (toml::is_string<Node> || toml::is_number<Node> || toml::is_boolean<Node>) {
      return typed.get();
    } else {
      throw Error("a date or a time of day has no meaning here; put it in quotes to make it text");
    }
  });
}

/// Data tools write 3 as "3.0" in a column that has gaps.
Value whole_if_exact(double number) {
  const bool exact = std::abs(number) < 0x1p53 && std::trunc(number) == number;
  const bool negative_zero = number == 0 && std::signbit(number);
  return exact && !negative_zero ? Value(static_cast<std::int64_t>(number)) : Value(number);
}

[[noreturn]] void expected(std::string_view what, const Value& got) {
  throw Error("expected {}, not {}", what, quoted(got));
}

}  // namespace

Value to_value(const toml::node& node) { return convert(node, 0); }

bool is_word(std::string_view text) {
  if (text.empty() || boost::iequals(text, "true") || boost::iequals(text, "false")) return false;
  const auto first = static_cast<unsigned char>(text.front());
  return first >= 0x80 || std::isalpha(first) != 0;
}

void check_whole_is_plain(const Value& value) {
  if (!value.is_string() || !may_mark_thousands(value.get_ref<const std::string&>())) return;
  const auto& text = value.get_ref<const std::string&>();
  throw Error("the point in {} could mark thousands or a fraction; write the whole number without it", text);
}

Value spelt_by(const Value& value) {
  if (!value.is_string()) return value;
  const auto& text = value.get_ref<const std::string&>();
  if (boost::iequals(text, "true")) return true;
  if (boost::iequals(text, "false")) return false;
  if (text.starts_with('[') || text.starts_with('{')) return parse_json(text, may_pass_for_whole);
  Value parsed = Value::parse(text, nullptr, false);
  if (parsed.is_discarded()) return value;
  return parsed.is_number_float() ? whole_if_exact(parsed.get<double>()) : parsed;
}

std::string quoted(const Value& value) {
  constexpr std::size_t longest = 60;
  const std::string text = value.dump(-1, ' ', true, Value::error_handler_t::replace);
  return text.size() <= longest ? text : text.substr(0, longest) + "...";
}

std::string as_text(const Value& value) {
  if (!value.is_string()) expected("text in quotes", value);
  return value.get<std::string>();
}

std::vector<std::string> as_texts(const Value& value) {
  if (!value.is_array()) return {as_text(value)};
  std::vector<std::string> texts;
  for (const Value& item : value) texts.push_back(as_text(item));
  return texts;
}

bool as_bool(const Value& value) {
  if (value.is_string()) {
    const auto& text = value.get_ref<const std::string&>();
    if (text == "1" || boost::iequals(text, "yes")) return true;
    if (text == "0" || boost::iequals(text, "no")) return false;
  }
  const Value spelt = spelt_by(value);
  if (!spelt.is_boolean()) expected("true or false", value);
  return spelt.get<bool>();
}

std::uint32_t as_whole(const Value& value, std::uint32_t least, std::uint32_t most) {
  check_whole_is_plain(value);
  const Value spelt = spelt_by(value);
  if (!spelt.is_number_integer() || spelt.get<std::int64_t>() < least || spelt.get<std::int64_t>() > most) {
    expected(fmt::format("a whole number from {} to {}", least, most), value);
  }
  return spelt.get<std::uint32_t>();
}

std::uint32_t as_copies(const Value& value) {
  const std::uint32_t copies = as_whole(value, 1, limits::copies);
  if (copies == 4) throw Error("four copies outlast no more failures than three, so choose 3 or 5");
  return copies;
}

Duration as_wait(const Value& value) {
  if (value == 0) return Duration{};
  if (!value.is_string()) expected("a duration with its unit, such as \"40ms\"", value);
  const Duration wait = parse_duration(value.get_ref<const std::string&>());
  if (wait < Duration{}) expected("a duration of zero or more", value);
  return wait;
}

Duration as_duration(const Value& value) {
  const Duration duration = as_wait(value);
  if (duration == forever) expected("a finite duration", value);
  return duration;
}

void check_name(std::string_view name) {
  if (name.size() > limits::name_length) throw Error("a name has at most {} characters", limits::name_length);
  const auto starts = [](unsigned char letter) { return std::isalpha(letter) != 0 || letter == '_'; };
  const auto follows = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '_' || letter == '-';
  };
  if (name.empty() || !starts(name.front()) || !std::ranges::all_of(name, follows)) {
    throw Error("the name \"{}\" must start with a letter or _, and go on with letters, digits, _ or -",
                name);
  }
}

}  // namespace tw::config
