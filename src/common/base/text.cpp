#include "base/text.hpp"

#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <cmath>
#include <span>

#include "base/error.hpp"

namespace tw {
namespace {

struct Unit {
  std::string_view name;
  std::int64_t size;
};

constexpr std::int64_t second = 1'000'000'000;
constexpr std::array<Unit, 8> time_units{{{"s", second},
                                          {"ms", 1'000'000},
                                          {"us", 1'000},
                                          {"ns", 1},
                                          {"µs", 1'000},
                                          {"min", 60 * second},
                                          {"h", 3'600 * second},
                                          {"d", 86'400 * second}}};
constexpr std::array<Unit, 9> size_units{{{"B", 1},
                                          {"KiB", 1LL << 10},
                                          {"MiB", 1LL << 20},
                                          {"GiB", 1LL << 30},
                                          {"TiB", 1LL << 40},
                                          {"kB", 1'000},
                                          {"MB", 1'000'000},
                                          {"GB", 1'000'000'000},
                                          {"TB", 1'000'000'000'000}}};

std::int64_t parse_quantity(const std::string& text, std::span<const Unit> units, std::string_view example) {
  const std::string number = text.substr(0, text.find_first_not_of("+-.0123456789"));
  const std::string unit_name = boost::trim_copy(text.substr(number.size()));
  char* end = nullptr;
  const long double value = std::strtold(number.c_str(), &end);
  if (number.empty() || *end != '\0')
    throw Error("\"{}\" is not a number with a unit, such as {}", text, example);
  if (value == 0 && unit_name.empty()) return 0;
  std::string known;
  for (const Unit& unit : units) {
    known += fmt::format("{}{}", known.empty() ? "" : ", ", unit.name);
    if (unit.name != unit_name) continue;
    const long double scaled = value * static_cast<long double>(unit.size);
    if (std::fabs(scaled) > 4e18L) throw Error("\"{}\" is too large", text);
    return std::llround(scaled);
  }
  throw Error("\"{}\" needs one of the units {}, as in {}", text, known, example);
}

}  // namespace

std::string to_text(Duration duration) {
  if (duration == forever) return "forever";
  const std::int64_t count = duration.count();
  const auto magnitude = count < 0 ? -static_cast<std::uint64_t>(count) : static_cast<std::uint64_t>(count);
  for (const Unit& unit : std::span{time_units}.first(4)) {
    const auto size = static_cast<std::uint64_t>(unit.size);
    if (magnitude < size) continue;
    std::string fraction = std::to_string(size + magnitude % size).substr(1);
    boost::trim_right_if(fraction, [](char digit) { return digit == '0'; });
    return fmt::format("{}{}{}{}{}", count < 0 ? "-" : "", magnitude / size, fraction.empty() ? "" : ".",
                       fraction, unit.name);
  }
  return "0s";
}

std::string to_text(Tag tag) {
  if (tag == Tag::never()) return "never";
  return tag.microstep == 0 ? to_text(tag.time) : fmt::format("{}+{}", to_text(tag.time), tag.microstep);
}

Duration parse_duration(std::string_view text) {
  const std::string trimmed = boost::trim_copy(std::string{text});
  return trimmed == "forever" ? forever : Duration{parse_quantity(trimmed, time_units, "\"40ms\"")};
}

std::uint64_t parse_size(std::string_view text) {
  const std::int64_t size = parse_quantity(boost::trim_copy(std::string{text}), size_units, "\"512MiB\"");
  if (size < 0) throw Error("the size \"{}\" is negative", text);
  return static_cast<std::uint64_t>(size);
}

}  // namespace tw
