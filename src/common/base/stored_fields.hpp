#pragma once

// A stored struct grows only at its end. One that has grown since a format says how many fields it had then:
//
//   static constexpr std::size_t format_1_fields = 4;
//   static constexpr std::size_t format_2_fields = 6;
//
// Data in that format, or an earlier one, gives the later fields their defaults.
//
// One that format 6 has reshaped names what it was. Earlier data is read as that, and given to `upgraded`:
//
//   using UpToFormat5 = old::Snapshot;
//
// An array with an element for each of five copies had three before format 6. No other stored array has five.

#include <algorithm>

#include "base/format_version.hpp"
#include "tagwarden/codec.hpp"

namespace tw {

template <class T>
concept GrownSinceFormatOne = requires {
  T::format_1_fields;
};

template <class T>
concept GrownSinceFormatTwo = requires {
  T::format_2_fields;
};

template <class T>
concept GrownSinceFormatThree = requires {
  T::format_3_fields;
};

template <class T>
concept GrownSinceFormatFour = requires {
  T::format_4_fields;
};

template <class T>
concept GrownSinceFormatFive = requires {
  T::format_5_fields;
};

template <class T>
concept Reshaped = requires {
  typename T::UpToFormat5;
};

template <class T>
constexpr std::size_t stored_fields(std::uint32_t format) {
  if constexpr (GrownSinceFormatOne<T>) {
    if (format == 1) return T::format_1_fields;
  }
  if constexpr (GrownSinceFormatTwo<T>) {
    if (format <= 2) return T::format_2_fields;
  }
  if constexpr (GrownSinceFormatThree<T>) {
    if (format <= 3) return T::format_3_fields;
  }
  if constexpr (GrownSinceFormatFour<T>) {
    if (format <= 4) return T::format_4_fields;
  }
  if constexpr (GrownSinceFormatFive<T>) {
    if (format <= 5) return T::format_5_fields;
  }
  return boost::pfr::tuple_size_v<T>;
}

template <class T, class Visit>
void for_each_stored_field(T& value, std::uint32_t format, const Visit& visit) {
  boost::pfr::for_each_field(value, [&](auto& field, std::size_t place) {
    if (place < stored_fields<T>(format)) visit(field);
  });
}

template <class T>
constexpr std::size_t stored_elements(std::uint32_t format) {
  return std::tuple_size_v<T> == 5 && format <= 5 ? 3 : std::tuple_size_v<T>;
}

/// Fills a struct from what was written in `format`, with a call of `read` for each field of that.
template <class T, class Read>
void read_fields(T& value, std::uint32_t format, const Read& read) {
  if constexpr (Reshaped<T>) {
    if (format <= 5) {
      typename T::UpToFormat5 earlier{};
      for_each_stored_field(earlier, format, read);
      value = upgraded(std::move(earlier));
      return;
    }
  }
  for_each_stored_field(value, format, read);
}

/// The earliest format in which `T`, with all that it holds, is as it is now.
template <class T>
constexpr std::uint32_t format_of() {
  if constexpr (detail::is_array<T>) {
    return stored_elements<T>(5) < std::tuple_size_v<T> ? 6 : format_of<typename T::value_type>();
  } else if constexpr (detail::is_a<T, std::vector> || detail::is_a<T, std::optional>) {
    return format_of<typename T::value_type>();
  } else if constexpr (GrownSinceFormatFive<T> || Reshaped<T>) {
    return 6;
  } else if constexpr (std::is_aggregate_v<T>) {
    return []<std::size_t... Field>(std::index_sequence<Field...>) {
      constexpr std::uint32_t own = GrownSinceFormatFour<T>    ? 5
                                    : GrownSinceFormatThree<T> ? 4
                                    : GrownSinceFormatTwo<T>   ? 3
                                    : GrownSinceFormatOne<T>   ? 2
                                                               : 1;
      return std::max({own, format_of<boost::pfr::tuple_element_t<Field, T>>()...});
    }
    (std::make_index_sequence<boost::pfr::tuple_size_v<T>>{});
  } else {
    return 1;
  }
}

/// As `decode`, for what was written in `format`.
template <class T>
void decode_stored(ByteView& in, T& value, std::uint32_t format) {
  if constexpr (format_of<T>() == 1) {
    decode(in, value);
  } else if constexpr (detail::is_a<T, std::vector>) {
    for (auto left = from_bytes<std::uint32_t>(take(in, sizeof(std::uint32_t))); left > 0; --left)
      decode_stored(in, value.emplace_back(), format);
  } else if constexpr (detail::is_a<T, std::optional>) {
    if (from_bytes<bool>(take(in, 1))) decode_stored(in, value.emplace(), format);
  } else if constexpr (detail::is_array<T>) {
    for (std::size_t at = 0; at < stored_elements<T>(format); ++at) decode_stored(in, value[at], format);
  } else {
    read_fields(value, format, [&](auto& field) { decode_stored(in, field, format); });
  }
}

/// As `from_bytes`, but it throws Error, naming `what`.
template <class T>
T from_stored(ByteView bytes, std::uint32_t format, std::string_view what) {
  try {
    T value{};
    decode_stored(bytes, value, format);
    if (!bytes.empty()) throw DecodeError("bytes are left over after the value");
    return value;
  } catch (const DecodeError& error) {
    throw Error("{} was written by a different build of Tagwarden: {}", what, error.what());
  }
}

}  // namespace tw
