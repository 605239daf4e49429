#include "base/long_number.hpp"

namespace tw {
namespace {

std::string significant_digits(std::string_view number) {
  std::string digits;
  for (const char letter : number.substr(0, number.find_first_of("eE"))) {
    if (letter >= (digits.empty() ? '1' : '0') && letter <= '9') digits += letter;
  }
  return digits.substr(0, digits.find_last_not_of('0') + 1);
}

}  // namespace

bool ExactJsonBuilder::number_float(double number, const std::string& spelling) {
  const std::size_t end_of_whole = spelling.find_first_not_of("-0123456789");
  const bool is_whole = end_of_whole == std::string::npos;  // And past 64 bits.
  if (!is_whole && significant_digits(spelling) == significant_digits(nlohmann::json(number).dump()))
    return json_sax_dom_parser::number_float(number, spelling);
  nlohmann::json::binary_t letters{{spelling.begin(), spelling.end()}};
  // The library has put the locale's decimal sign there.
  if (!is_whole && end_of_whole != spelling.find_first_of("eE")) letters[end_of_whole] = '.';
  return binary(letters);
}

}  // namespace tw
