#pragma once

// Notes are mostly small numbers and empty lists, so they have a tighter encoding than users' values: the
// layout of tagwarden/codec.hpp, with a varint for every number and count.

#include <limits>

#include "base/code_id.hpp"
#include "base/stored_fields.hpp"
#include "history/scribe.hpp"
#include "tagwarden/time.hpp"

namespace tw::history {

/// Added to a duration's zigzag, with wrapping, so that `forever` and its opposite take one byte.
inline constexpr std::uint64_t duration_bias = 2;

template <class T>
void put_packed(Scribe& out, const T& value) {
  if constexpr (std::is_same_v<T, Duration>) {
    out.number(zigzag(value.count()) + duration_bias);
  } else if constexpr (std::is_unsigned_v<T> || std::is_enum_v<T>) {
    out.number(static_cast<std::uint64_t>(value));
  } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, std::string>) {
    out.number(value.size());
    out.bytes({reinterpret_cast<const std::uint8_t*>(value.data()), value.size()});
  } else if constexpr (detail::is_a<T, std::vector>) {
    out.number(value.size());
    for (const auto& item : value) put_packed(out, item);
  } else if constexpr (std::is_same_v<T, decltype(CodeDigest::sha256)>) {
    out.bytes(value);
  } else if constexpr (detail::is_a<T, std::optional>) {
    put_packed(out, value.has_value());
    if (value) put_packed(out, *value);
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { put_packed(out, field); });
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
    if (number > std::numeric_limits<T>::max()) throw DecodeError("a number is too large for its field");
    value = static_cast<T>(number);
  } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, std::string>) {
    const ByteView bytes = take(in, take_varint(in));
    value.resize(bytes.size());
    if (!bytes.empty()) std::memcpy(value.data(), bytes.data(), bytes.size());
  } else if constexpr (detail::is_a<T, std::vector>) {
    // Growing item by item keeps a false count from claiming memory.
    value.clear();
    for (std::uint64_t left = take_varint(in); left > 0; --left)
      take_packed(in, value.emplace_back(), format);
  } else if constexpr (std::is_same_v<T, decltype(CodeDigest::sha256)>) {
    std::ranges::copy(take(in, value.size()), value.begin());
  } else if constexpr (detail::is_a<T, std::optional>) {
    bool present = false;
    take_packed(in, present);
    value.reset();
    if (present) take_packed(in, value.emplace(), format);
  } else {
    read_fields(value, format, [&](auto& field) { take_packed(in, field, format); });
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
