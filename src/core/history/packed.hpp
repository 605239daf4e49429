#pragma once

// Notes are mostly small numbers and empty lists, so they have a tighter encoding than users' values: the
// layout of tagwarden/codec.hpp, with a varint for every number and count.

#include <limits>

#include "base/stored_fields.hpp"
#include "history/append_buffer.hpp"
#include "tagwarden/time.hpp"

namespace tw::history {

/// Added to a duration's zigzag, with wrapping, so that `forever` and its opposite take one byte.
inline constexpr std::uint64_t duration_bias = 2;

template <class T>
void put_packed(AppendBuffer& out, const T& value) {
  if constexpr (std::is_same_v<T, Duration>) {
    out.number(zigzag(value.count()) + duration_bias);
  } else if constexpr (std::is_same_v<T, Tag>) {
    out.number(zigzag(value.time.count()) + duration_bias, value.microstep);
  } else if constexpr (std::is_unsigned_v<T> || std::is_enum_v<T>) {
    out.number(static_cast<std::uint64_t>(value));
  } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, std::string>) {
    out.number(value.size());
    out.bytes({reinterpret_cast<const std::uint8_t*>(value.data()), value.size()});
  } else {
    detail::write_parts(value, [&](const auto& part) { put_packed(out, part); });
  }
}

/// Reads `value` from the front of `in`, and moves `in` past it. Throws DecodeError.
template <class T>
void take_packed(ByteView& in, T& value, std::uint32_t format = format_version) {
  if constexpr (std::is_same_v<T, Duration>) {
    value = Duration{unzigzag(take_varint(in) - duration_bias)};
  } else if constexpr (std::is_enum_v<T>) {
    std::underlying_type_t<T> number{};
    take_packed(in, number);
    value = T{number};
  } else if constexpr (std::is_unsigned_v<T>) {
    const std::uint64_t number = take_varint(in);
    if (number > std::numeric_limits<T>::max()) detail::refuse_bytes("a number is too large for its field");
    value = static_cast<T>(number);
  } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, std::string>) {
    const ByteView bytes = take(in, take_varint(in));
    value.resize(bytes.size());
    if (!bytes.empty()) std::memcpy(value.data(), bytes.data(), bytes.size());
  } else {
    detail::read_parts(
        in, value, [&](auto& part) { take_packed(in, part, format); }, stored_fields<T>(format));
  }
}

/// Reads a value that must fill `bytes` exactly. Throws DecodeError.
template <class T>
T from_packed(ByteView bytes, std::uint32_t format = format_version) {
  T value{};
  take_packed(bytes, value, format);
  if (!bytes.empty()) throw DecodeError("bytes are left over after the value");
  return value;
}

}  // namespace tw::history
