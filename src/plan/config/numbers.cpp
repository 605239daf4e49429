#include "config/numbers.hpp"

#include <algorithm>
#include <optional>
#include <regex>

#include "base/error.hpp"

namespace tw::config {
namespace {

constexpr std::size_t longest = 64;

/// Sign, whole part, fraction, and exponent or unit.
std::regex shape_with(std::string_view decimal, std::string_view thousands) {
  return std::regex{
      fmt::format("(\\+|-|\u2212)?(\\d+|[1-9]\\d{{0,2}}(?:(?:{}|[ "
                  "']|\u00A0|\u202F|\u2019)\\d{{3}})+)(?:{}(\\d+))?([eE][-+]?\\d+| ?[a-z]+)?",
                  thousands, decimal)};
}

std::optional<std::string> read_with(std::string_view cell, DecimalSign sign) {
  static const std::regex with_point = shape_with("\\.", ",");
  static const std::regex with_comma = shape_with(",", "\\.");
  std::match_results<std::string_view::const_iterator> parts;
  if (cell.size() > longest || !std::regex_match(cell.begin(), cell.end(), parts,
                                                 sign == DecimalSign::point ? with_point : with_comma))
    return std::nullopt;
  std::string whole = parts[2];
  std::erase_if(whole, [](char letter) { return letter < '0' || letter > '9'; });
  whole.erase(0, std::min(whole.find_first_not_of('0'), whole.size() - 1));
  return fmt::format("{}{}{}{}{}", parts[1].matched && parts[1] != "+" ? "-" : "", whole,
                     parts[3].matched ? "." : "", parts[3].str(), parts[4].str());
}

/// Most cells are, and the patterns are slow.
bool is_plain(std::string_view cell) {
  const auto ordinary = [](char letter) {
    return (letter >= '0' && letter <= '9') || (letter >= 'a' && letter <= 'z');
  };
  return cell.size() < 2 || (cell.front() != '0' && std::ranges::all_of(cell, ordinary));
}

}  // namespace

DecimalSign decimal_sign_of(std::string_view cell) {
  if (cell.find_first_of(".,") == std::string_view::npos) return DecimalSign::unknown;
  const bool point = read_with(cell, DecimalSign::point).has_value();
  if (point == read_with(cell, DecimalSign::comma).has_value()) return DecimalSign::unknown;
  return point ? DecimalSign::point : DecimalSign::comma;
}

std::string plain_number(std::string_view cell, DecimalSign sign) {
  if (is_plain(cell)) return std::string{cell};
  const auto with_point = read_with(cell, DecimalSign::point);
  const auto with_comma = read_with(cell, DecimalSign::comma);
  if (!with_point || !with_comma || with_point == with_comma)
    return with_point.value_or(with_comma.value_or(std::string{cell}));
  if (sign != DecimalSign::unknown) return sign == DecimalSign::point ? *with_point : *with_comma;
  throw Error("the {} could mark thousands or a fraction; leave it out, or add a 0 to the fraction",
              cell.find(',') == std::string_view::npos ? "point" : "comma");
}

}  // namespace tw::config
