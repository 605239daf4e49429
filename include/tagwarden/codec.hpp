#pragma once

// Values as bytes, field by field, so that no padding reaches a log or a wire.
// Numbers are little-endian at their own width. A string or vector has a 32-bit count first, an optional or
// a variant one byte. Arrays and aggregates are their members in order.

#include <array>
#include <bit>
#include <boost/mp11/algorithm.hpp>
#include <chrono>
#include <limits>
#include <optional>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <variant>
#include <vector>

#include "tagwarden/bytes.hpp"
#include "tagwarden/fields.hpp"

namespace tw {

static_assert(std::endian::native == std::endian::little);

struct DecodeError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Removes the first `size` bytes from `in` and returns them.
inline ByteView take(ByteView& in, std::size_t size) {
  if (size > in.size()) throw DecodeError("the bytes end in the middle of a value");
  const ByteView front = in.first(size);
  in = in.subspan(size);
  return front;
}

namespace detail {

template <class T, template <class...> class Template>
inline constexpr bool is_a = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool is_a<Template<Arguments...>, Template> = true;

template <class T>
inline constexpr bool is_array = false;
template <class T, std::size_t N>
inline constexpr bool is_array<std::array<T, N>> = true;

/// Types for which every bit pattern is a value, so runs of them are copied whole.
template <class T>
concept Number = (std::is_arithmetic_v<T> && !std::is_same_v<T, bool>) || std::is_enum_v<T> ||
                 is_a<T, std::chrono::duration>;

template <class T>
concept Sequence = is_a<T, std::vector> || std::is_same_v<T, std::string>;

/// On x86 a long double fills only ten of its bytes, and the rest hold whatever was there before.
template <class T>
inline constexpr bool is_padded_number =
    std::is_same_v<T, long double>&& std::numeric_limits<long double>::digits == 64;
template <class Count, class Period>
inline constexpr bool is_padded_number<std::chrono::duration<Count, Period>> = is_padded_number<Count>;
inline constexpr std::size_t padded_number_bytes = 10;

struct Layout {
  bool fixed = false;    // Every value has the same encoded size,
  std::size_t size = 0;  // which is this.
  bool flat = false;     // The encoding is the object's own bytes, and every bit pattern is a value.
};

template <class T>
constexpr Layout layout_of();

template <class T>
inline constexpr Layout layout = layout_of<T>();

template <class T, std::size_t... Field>
constexpr Layout record_layout(std::index_sequence<Field...>) {
  const std::size_t size = (layout<FieldType<Field, T>>.size + ... + 0);
  return {.fixed = (layout<FieldType<Field, T>>.fixed && ...),
          .size = size,
          .flat = (layout<FieldType<Field, T>>.flat && ...) && size == sizeof(T)};
}

template <class T>
constexpr Layout layout_of() {
  if constexpr (Number<T> || std::is_same_v<T, bool>) {
    return {true, sizeof(T), Number<T> && !is_padded_number<T>};
  } else if constexpr (is_array<T>) {
    constexpr Layout item = layout<typename T::value_type>;
    return {item.fixed, item.size * std::tuple_size_v<T>, item.flat && std::tuple_size_v<T> != 0};
  } else if constexpr (std::is_aggregate_v<T>) {
    return record_layout<T>(std::make_index_sequence<field_count<T>>{});
  } else {
    return {};
  }
}

/// Writes a value of fixed size, for which there is room at `out`, and moves `out` past it.
template <class T>
void put(std::uint8_t*& out, const T& value) {
  if constexpr (layout<T>.flat || std::is_same_v<T, bool>) {
    std::memcpy(out, &value, sizeof value);
    out += sizeof value;
  } else if constexpr (is_padded_number<T>) {
    std::memset(out, 0, sizeof value);
    std::memcpy(out, &value, padded_number_bytes);
    out += sizeof value;
  } else if constexpr (is_array<T>) {
    for (const auto& item : value) put(out, item);
  } else {
    each_field(value, [&](const auto& field) { put(out, field); });
  }
}

}  // namespace detail

template <class T>
void encode(Bytes& out, const T& value) {
  if constexpr (detail::layout<T>.fixed) {
    std::uint8_t* room = grow(out, detail::layout<T>.size);
    detail::put(room, value);
  } else if constexpr (detail::Sequence<T> || detail::is_array<T>) {
    using Item = typename T::value_type;
    // Nothing would bound the memory that a false count claims.
    static_assert(!detail::Sequence<T> || !detail::layout<Item>.fixed || detail::layout<Item>.size > 0,
                  "the items of a vector must hold something: keep a count instead");
    if constexpr (detail::Sequence<T>) encode(out, static_cast<std::uint32_t>(value.size()));
    if constexpr (detail::layout<Item>.flat) {
      append(out, {reinterpret_cast<const std::uint8_t*>(value.data()), value.size() * sizeof(Item)});
    } else {
      for (const Item& item : value) encode(out, item);
    }
  } else if constexpr (detail::is_a<T, std::optional>) {
    encode(out, value.has_value());
    if (value) encode(out, *value);
  } else if constexpr (detail::is_a<T, std::variant>) {
    encode(out, static_cast<std::uint8_t>(value.index()));
    std::visit([&](const auto& held) { encode(out, held); }, value);
  } else {
    static_assert(std::is_aggregate_v<T>, "Tagwarden encodes plain aggregates: no constructors or pointers");
    detail::each_field(value, [&](const auto& field) { encode(out, field); });
  }
}

/// Reads `value` from the front of `in`, and moves `in` past it. Throws DecodeError.
template <class T>
void decode(ByteView& in, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    const std::uint8_t byte = take(in, 1)[0];
    if (byte > 1) throw DecodeError("a boolean is neither 0 nor 1");
    value = byte == 1;
  } else if constexpr (detail::layout<T>.flat || detail::Number<T>) {
    std::memcpy(static_cast<void*>(&value), take(in, sizeof value).data(), sizeof value);
  } else if constexpr (detail::Sequence<T> || detail::is_array<T>) {
    using Item = typename T::value_type;
    auto count = static_cast<std::uint32_t>(value.size());
    if constexpr (detail::Sequence<T>) decode(in, count);
    if constexpr (detail::layout<Item>.flat) {
      const ByteView items = take(in, count * sizeof(Item));
      if constexpr (detail::Sequence<T>) value.resize(count);
      if (count > 0) std::memcpy(static_cast<void*>(value.data()), items.data(), items.size());
    } else if constexpr (detail::Sequence<T>) {
      // Growing item by item keeps a false count from claiming memory.
      if (count > in.size()) throw DecodeError("a list is longer than its bytes");
      value.clear();
      for (std::uint32_t i = 0; i < count; ++i) {
        if constexpr (std::is_same_v<Item, bool>) {
          bool item = false;
          decode(in, item);
          value.push_back(item);
        } else {
          decode(in, value.emplace_back());
        }
      }
    } else {
      for (Item& item : value) decode(in, item);
    }
  } else if constexpr (detail::is_a<T, std::optional>) {
    bool present = false;
    decode(in, present);
    value.reset();
    if (present) decode(in, value.emplace());
  } else if constexpr (detail::is_a<T, std::variant>) {
    const std::size_t index = take(in, 1)[0];
    if (index >= std::variant_size_v<T>) throw DecodeError("unknown kind " + std::to_string(index));
    boost::mp11::mp_with_index<std::variant_size_v<T>>(
        index, [&](auto held) { decode(in, value.template emplace<held>()); });
  } else {
    detail::each_field(value, [&](auto& field) { decode(in, field); });
  }
}

template <class T>
Bytes to_bytes(const T& value) {
  Bytes out;
  encode(out, value);
  return out;
}

/// Decodes a value that must fill `bytes` exactly. Throws DecodeError.
template <class T>
T from_bytes(ByteView bytes) {
  T value{};
  decode(bytes, value);
  if (!bytes.empty()) throw DecodeError("bytes are left over after the value");
  return value;
}

}  // namespace tw
