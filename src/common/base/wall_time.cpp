#include "base/wall_time.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>
#include <ctime>

#include "base/error.hpp"
#include "base/text.hpp"

namespace tw {
namespace {

/// Whether that local time exists both in summer time and outside it.
bool comes_twice(const std::tm& local) {
  return std::ranges::all_of(std::array{0, 1}, [&](int is_summer) {
    std::tm tried = local;
    tried.tm_isdst = is_summer;
    return std::mktime(&tried) != -1 && tried.tm_isdst == is_summer;
  });
}

}  // namespace

std::string wall_text(WallTime time) {
  const auto whole = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(whole.count()), (time - whole).count() / 1000);
}

WallTime parse_wall_time(const std::string& text, WallTime now) {
  using std::chrono::seconds;
  if (text == "now") return now;
  if (constexpr std::string_view ago = " ago"; text.ends_with(ago))
    return now - std::clamp(parse_duration(text.substr(0, text.size() - ago.size())), Duration{}, now);

  std::tm fields{};
  const char* rest = text.c_str();
  const auto take_part = [&](const char* format) {
    std::tm with = fields;
    const char* const after = ::strptime(rest, format, &with);
    if (after == nullptr) return false;
    fields = with;
    rest = after;
    return true;
  };
  const bool has_date = take_part("%Y-%m-%dT") || take_part("%Y-%m-%d ");
  const bool has_time = take_part("%H:%M");
  Duration fraction{};
  if (take_part(":%S") && take_part(".")) {
    for (Duration digit = seconds{1}; *rest >= '0' && *rest <= '9'; ++rest)
      fraction += (digit /= 10) * (*rest - '0');
  }
  const bool has_zone = take_part("%z");
  constexpr int first_year = 1971 - 1900;
  constexpr int last_year = 2200 - 1900;
  const std::chrono::year_month_day date{std::chrono::year{fields.tm_year + 1900} / (fields.tm_mon + 1) /
                                         fields.tm_mday};
  if (!has_time || *rest != '\0' ||
      (has_date && (!date.ok() || fields.tm_year < first_year || fields.tm_year > last_year)))
    throw Error(R"("{}" is not a time such as 14:03:05, 2027-01-08T14:03:05.25Z or "10min ago")", text);

  const seconds ahead{fields.tm_gmtoff};
  const auto instant = [&](std::tm copy) -> WallTime {
    copy.tm_isdst = -1;
    return (has_zone ? seconds{::timegm(&copy)} - ahead : seconds{std::mktime(&copy)}) + fraction;
  };
  const auto only_instant = [&] {
    if (!has_zone && comes_twice(fields))
      throw Error(R"(the clocks show "{}" twice as they go back, so add its zone, such as +01:00)", text);
    return instant(fields);
  };
  if (has_date) return only_instant();
  const std::time_t there = std::chrono::floor<seconds>(now + ahead).count();
  const std::tm today = has_zone ? fmt::gmtime(there) : fmt::localtime(there);
  fields.tm_year = today.tm_year;
  fields.tm_mon = today.tm_mon;
  fields.tm_mday = today.tm_mday;
  // The end of a range may be a little ahead.
  if (instant(fields) > now + std::chrono::hours{1}) --fields.tm_mday;
  return only_instant();
}

}  // namespace tw
