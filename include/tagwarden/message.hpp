#pragma once

// Reads a message of any version of its type. A struct may gain `std::optional` fields at its end, so the
// bytes may stop before such a field, or go on after the last one that the reader knows.

#include "tagwarden/codec.hpp"

namespace tw {
namespace detail {

/// How many fields come before the optional ones at the end.
template <class T, std::size_t... Position>
constexpr std::size_t required_fields(std::index_sequence<Position...>) {
  std::size_t count = 0;
  ((count = is_a<FieldType<Position, T>, std::optional> ? count : Position + 1), ...);
  return count;
}

template <bool MayLack, class Field>
void decode_field(ByteView& in, Field& field) {
  if constexpr (MayLack) {
    if (in.empty()) return field.reset();
  }
  decode(in, field);
}

template <class T, std::size_t... Position>
void decode_fields(ByteView& in, T& value, std::index_sequence<Position...> all) {
  constexpr std::size_t required = required_fields<T>(all);
  (decode_field<(Position >= required)>(in, field_at<Position>(value)), ...);
}

}  // namespace detail

/// Whether the bytes that are left after a struct's last known field can be those of later fields.
inline bool may_be_later_fields(ByteView rest) { return rest.empty() || rest.front() <= 1; }

/// Fields that the message lacks are absent, and those that `T` lacks are ignored. Throws DecodeError.
template <class T>
T from_message(ByteView bytes) {
  if constexpr (!std::is_aggregate_v<T> || detail::is_array<T>) {
    return from_bytes<T>(bytes);
  } else {
    T value{};
    if constexpr (detail::layout<T>.fixed) {
      decode(bytes, value);
    } else {
      detail::decode_fields(bytes, value, std::make_index_sequence<detail::field_count<T>>{});
    }
    if (!may_be_later_fields(bytes)) throw DecodeError("bytes are left over after the value");
    return value;
  }
}

}  // namespace tw
