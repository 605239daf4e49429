#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "tagwarden/time.hpp"

namespace tw {

inline nlohmann::ordered_json tag_json(Tag tag) {
  return {{"time_ns", tag.time.count()}, {"microstep", tag.microstep}};
}

// Users' names and messages may hold any bytes, so these replace what is not UTF-8.

template <class Json>
std::string json_line(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

template <class Json>
std::string json_indented(const Json& value) {
  return value.dump(2, ' ', false, Json::error_handler_t::replace);
}

}  // namespace tw
