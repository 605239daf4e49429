#pragma once

// The codec, extended to the containers that tallies are made of.

#include <map>
#include <set>

#include "report/spans.hpp"
#include "tagwarden/codec.hpp"

namespace tw::gather {

template <class T>
concept Tree = detail::is_a<T, std::map> || detail::is_a<T, std::set>;

template <class T>
concept LeftToCodec = detail::layout<T>
.fixed || std::is_same_v<T, std::string>;

template <class T>
void encode_with_containers(Bytes& out, const T& value) {
  const auto write = [&](const auto& part) { encode_with_containers(out, part); };
  if constexpr (LeftToCodec<T>) {
    encode(out, value);
  } else if constexpr (std::is_same_v<T, report::Spans>) {
    std::vector<std::array<Time::rep, 2>> ends;
    for (const auto& span : value) ends.push_back({span.lower(), span.upper()});
    encode(out, ends);
  } else if constexpr (detail::is_a<T, std::pair>) {
    write(value.first);
    write(value.second);
  } else if constexpr (Tree<T>) {
    write(static_cast<std::uint32_t>(value.size()));
    for (const auto& item : value) write(item);
  } else {
    detail::write_parts(value, write);
  }
}

/// Of the present format. `value` is as constructed. Throws DecodeError.
template <class T>
void decode_with_containers(ByteView& in, T& value) {
  const auto read = [&](auto& part) { decode_with_containers(in, part); };
  if constexpr (LeftToCodec<T>) {
    decode(in, value);
  } else if constexpr (std::is_same_v<T, report::Spans>) {
    std::vector<std::array<Time::rep, 2>> ends;
    decode(in, ends);
    for (const auto& [from, until] : ends) value.add({from, until});
  } else if constexpr (detail::is_a<T, std::pair>) {
    read(value.first);
    read(value.second);
  } else if constexpr (Tree<T>) {
    std::uint32_t count = 0;
    for (read(count); count > 0; --count) {
      typename T::key_type key{};
      read(key);
      if constexpr (detail::is_a<T, std::map>) {
        read(value.try_emplace(value.end(), std::move(key))->second);
      } else {
        value.insert(value.end(), std::move(key));
      }
    }
  } else {
    detail::read_parts(in, value, read);
  }
}

}  // namespace tw::gather
