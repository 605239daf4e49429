#pragma once

#include <algorithm>
#include <nlohmann/json.hpp>
#include <string>

#include "base/long_number.hpp"
#include "tagwarden/time.hpp"

namespace tw {

inline nlohmann::ordered_json tag_json(Tag tag) {
  return {{"time_ns", tag.time.count()}, {"microstep", tag.microstep}};
}

template <class Json>
bool has_long_number(const Json& value) {
  return value.is_structured() ? std::any_of(value.begin(), value.end(), has_long_number<Json>)
                               : is_long_number(value);
}

/// Users' names and messages may hold any bytes, so this replaces what is not UTF-8. A `margin` begins each
/// further line, and without one there is only one line.
template <class Json>
std::string json_text(const Json& value, const std::string& margin) {
  if (is_long_number(value)) return spelling_of(value);
  if (!value.is_structured() || value.empty() || (margin.size() <= 1 && !has_long_number(value)))
    return value.dump(margin.empty() ? -1 : 2, ' ', false, Json::error_handler_t::replace);
  const std::string inner = margin.empty() ? "" : margin + "  ";
  std::string text = value.is_object() ? "{" : "[";
  for (auto item = value.begin(); item != value.end(); ++item) {
    text.append(item == value.begin() ? "" : ",").append(inner);
    if (value.is_object()) text.append(json_text(Json(item.key()), "")).append(margin.empty() ? ":" : ": ");
    text += json_text(*item, inner);
  }
  return text + margin + (value.is_object() ? '}' : ']');
}

template <class Json>
std::string json_line(const Json& value) {
  return json_text(value, "");
}

template <class Json>
std::string json_indented(const Json& value) {
  return json_text(value, "\n");
}

}  // namespace tw
