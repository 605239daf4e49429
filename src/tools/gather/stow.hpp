#pragma once

// The codec, extended to the containers that tallies are made of.

#include <map>
#include <set>

#include "base/stored_fields.hpp"
#include "gather/gaps.hpp"

namespace tw::gather {

template <class T>
concept Collection = detail::is_a<T, std::vector> || detail::is_a<T, std::map> || detail::is_a<T, std::set>;

template <class T>
concept LeftToCodec = detail::layout<T>
.fixed || std::is_same_v<T, std::string>;

template <class T>
concept StoredAsGaps = std::is_same_v<T, report::Spans> || std::is_same_v<T, report::Trail>;

template <class T>
void stow(Bytes& out, const T& value) {
  if constexpr (LeftToCodec<T>) {
    encode(out, value);
  } else if constexpr (StoredAsGaps<T>) {
    put_gaps(out, value);
  } else if constexpr (detail::is_a<T, std::pair>) {
    stow(out, value.first);
    stow(out, value.second);
  } else if constexpr (Collection<T> || detail::is_array<T>) {
    if constexpr (Collection<T>) encode(out, static_cast<std::uint32_t>(value.size()));
    for (const auto& item : value) stow(out, item);
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { stow(out, field); });
  }
}

/// `value` is as constructed. Throws DecodeError.
template <class T>
void unstow(ByteView& in, T& value, std::uint32_t format) {
  if constexpr (LeftToCodec<T>) {
    decode_stored(in, value, format);
  } else if constexpr (StoredAsGaps<T>) {
    take_gaps(in, value);
  } else if constexpr (detail::is_a<T, std::pair>) {
    unstow(in, value.first, format);
    unstow(in, value.second, format);
  } else if constexpr (detail::is_a<T, std::map>) {
    std::vector<std::pair<typename T::key_type, typename T::mapped_type>> items;
    unstow(in, items, format);
    value = {std::move_iterator{items.begin()}, std::move_iterator{items.end()}};
  } else if constexpr (Collection<T>) {
    std::uint32_t count = 0;
    for (decode(in, count); count > 0; --count) {
      typename T::value_type item{};
      unstow(in, item, format);
      value.insert(value.end(), std::move(item));
    }
  } else if constexpr (detail::is_array<T>) {
    for (auto& item : value) unstow(in, item, format);
  } else {
    for_each_stored_field(value, format, [&](auto& field) { unstow(in, field, format); });
  }
}

}  // namespace tw::gather
