#pragma once

// A JSON number whose digits no double holds. In a value it is its spelling, of the library's kind `binary`,
// which JSON text never yields. The writers in base/json.hpp give it back as a number.

#include <nlohmann/json.hpp>
#include <string>

namespace tw {

template <class Json>
bool is_long_number(const Json& value) {
  return value.is_binary();
}

template <class Json>
std::string spelling_of(const Json& long_number) {
  return {long_number.get_binary().begin(), long_number.get_binary().end()};
}

/// For `sax_parse`.
class ExactJsonBuilder : public nlohmann::detail::json_sax_dom_parser<nlohmann::json> {
 public:
  using json_sax_dom_parser::json_sax_dom_parser;
  bool number_float(double number, const std::string& spelling);
};

}  // namespace tw
