#pragma once

// The fields of a plain aggregate.

#include <boost/pfr/core.hpp>
#include <type_traits>
#include <utility>

namespace tw::detail {

/// Boost.PFR begins its search at one field for each bit. For a struct with a large array, that takes more
/// memory than the compiler's host has.
template <class T>
constexpr std::size_t count_fields() {
  namespace pfr = boost::pfr::detail;
  constexpr std::size_t small_bytes = 4096;
  if constexpr (sizeof(T) <= small_bytes) {
    return boost::pfr::tuple_size_v<T>;
  } else {
    return pfr::detect_fields_count_dispatch<T>(pfr::size_t_<256>{}, 1L, 1L);
  }
}

template <class T>
inline constexpr std::size_t field_count = count_fields<std::remove_const_t<T>>();

template <std::size_t Position, class T>
constexpr auto& field_at(T& value) {
  namespace pfr = boost::pfr::detail;
  return pfr::sequence_tuple::get<Position>(pfr::tie_as_tuple(value, pfr::size_t_<field_count<T>>{}));
}

template <std::size_t Position, class T>
using FieldType = std::remove_reference_t<decltype(field_at<Position>(std::declval<T&>()))>;

template <class T, class Visit>
void each_field(T& value, const Visit& visit) {
  [&]<std::size_t... Position>(std::index_sequence<Position...>) { (visit(field_at<Position>(value)), ...); }
  (std::make_index_sequence<field_count<T>>{});
}

}  // namespace tw::detail
