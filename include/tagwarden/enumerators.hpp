#pragma once

// Finds an enum's enumerators. C++20 cannot list them, but a compiler names any value that it is asked for,
// and knows whether a switch has left one out.

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <string_view>
#include <utility>

#include "tagwarden/enumerators_missed.hpp"

namespace tw {

/// Enumerators are found unasked if they have up to four digits (three, if negative) or one bit, or are the
/// largest of their type. An enum with others does not compile until they are listed:
///
///   template <>
///   inline constexpr std::array tw::large_enumerators<Tariff>{Tariff::day, Tariff::night};
template <class Enum>
inline constexpr std::array<Enum, 0> large_enumerators{};

namespace detail {

template <auto... Value>
constexpr auto spell_values() {
  return std::string_view{__PRETTY_FUNCTION__, sizeof(__PRETTY_FUNCTION__) - sizeof("}]")};
}

// Clang objects to a value beyond the enumerators of an enum that declares no base.
#ifdef __clang__
#pragma clang diagnostic push
#pragma clang diagnostic ignored "-Wunknown-warning-option"
#pragma clang diagnostic ignored "-Wenum-constexpr-conversion"
#endif
template <class Enum, std::int64_t First, int... Step>
constexpr std::string_view spell_from(std::integer_sequence<int, Step...>) {
  return spell_values<__builtin_bit_cast(Enum, static_cast<std::underlying_type_t<Enum>>(First + Step))...>();
}
#ifdef __clang__
#pragma clang diagnostic pop
#endif

/// Empty if no enumerator has that value: the compiler then spells it as a cast.
template <class Enum, std::int64_t Number>
constexpr std::string_view enumerator_name() {
  std::string_view name = spell_from<Enum, Number>(std::integer_sequence<int, 0>{});
  name.remove_prefix(name.find_last_of(":) {<") + 1);
  return name[0] != '-' && (name[0] < '0' || name[0] > '9') ? name : std::string_view{};
}

template <class Enum>
struct Enumerator {
  std::underlying_type_t<Enum> number{};
  std::string_view name;
};

template <class Enum, std::int64_t... Number>
constexpr auto enumerators_among() {
  using Found = Enumerator<Enum>;
  constexpr std::array<Found, sizeof...(Number)> asked{
      Found{static_cast<std::underlying_type_t<Enum>>(Number), enumerator_name<Enum, Number>()}...};
  constexpr auto has_name = [](const Found& each) { return !each.name.empty(); };
  std::array<Found, std::count_if(asked.begin(), asked.end(), has_name)> found{};
  std::copy_if(asked.begin(), asked.end(), found.begin(), has_name);
  return found;
}

template <class Item, std::size_t... Size>
constexpr auto joined(const std::array<Item, Size>&... parts) {
  std::array<Item, (Size + ...)> all{};
  Item* next = all.data();
  ((next = std::copy(parts.begin(), parts.end(), next)), ...);
  return all;
}

constexpr std::size_t width_of(std::int64_t number) {
  std::size_t width = number < 0 ? 2 : 1;
  while ((number /= 10) != 0) ++width;
  return width;
}

/// It is far quicker to have many values spelt at once. Casts of one width end at even distances.
template <class Enum, std::int64_t First, int Count>
constexpr bool are_all_casts() {
  constexpr std::size_t width = width_of(First);
  if constexpr (width != width_of(First + Count - 1) || !enumerator_name<Enum, First>().empty()) {
    return false;
  } else {
    const std::size_t one = spell_from<Enum, First>(std::integer_sequence<int, 0>{}).size();
    const std::size_t stride = spell_from<Enum, First>(std::integer_sequence<int, 0, 0>{}).size() - one;
    const std::string_view all = spell_from<Enum, First>(std::make_integer_sequence<int, Count>{});
    if (all.size() != one + (Count - 1) * stride) return false;
    const char* const first_end = &all[one - width - 1];
    for (std::size_t step = 0; step < Count; ++step) {
      if (first_end[step * stride] != ')') return false;
    }
    return true;
  }
}

/// `Count` is a power of ten.
template <class Enum, std::int64_t First, int Count, int... Digit>
constexpr auto enumerators_from(std::integer_sequence<int, Digit...> digits) {
  using Limits = std::numeric_limits<std::underlying_type_t<Enum>>;
  if constexpr (std::cmp_greater(First, +Limits::max()) || std::cmp_less(First + Count - 1, +Limits::min())) {
    return enumerators_among<Enum>();
  } else if constexpr (are_all_casts<Enum, First, Count>()) {
    return std::array<Enumerator<Enum>, 0>{};
  } else if constexpr (Count == 10) {
    return enumerators_among<Enum, (First + Digit)...>();
  } else {
    return joined(enumerators_from<Enum, First + Digit * Count / 10, Count / 10>(digits)...);
  }
}

template <class Enum, std::size_t... Bit, std::size_t... Listed>
constexpr auto find_enumerators(std::index_sequence<Bit...>, std::index_sequence<Listed...>) {
  constexpr std::make_integer_sequence<int, 10> digits;
  constexpr auto largest = std::numeric_limits<std::underlying_type_t<Enum>>::max();
  auto all = joined(enumerators_from<Enum, -999, 1'000>(digits), enumerators_from<Enum, 0, 10'000>(digits),
                    enumerators_among<Enum, static_cast<std::int64_t>(largest),
                                      static_cast<std::int64_t>(std::uint64_t{1} << Bit)...,
                                      static_cast<std::int64_t>(large_enumerators<Enum>[Listed])...>());
  std::sort(all.begin(), all.end(),
            [](const auto& one, const auto& other) { return one.number < other.number; });
  return all;
}

/// In order of their numbers. One may be there several times.
template <class Enum>
inline constexpr auto enumerators_of = find_enumerators<Enum>(
    std::make_index_sequence<8 * sizeof(Enum)>{}, std::make_index_sequence<large_enumerators<Enum>.size()>{});

/// The same, and sure to be all.
template <class Enum>
const auto& all_enumerators() {
  []<std::size_t... Place>(std::index_sequence<Place...>) {
    [[maybe_unused]] const std::array<void (*)(Enum), sizeof...(Place)> checks{
        &require_none_missed<Enum, enumerators_of<Enum>, Place>...};
  }
  (std::make_index_sequence<std::max<std::size_t>(1, enumerators_of<Enum>.size())>{});
  return enumerators_of<Enum>;
}

}  // namespace detail
}  // namespace tw
