#pragma once

#include <optional>
#include <span>

#include "tagwarden/bytes.hpp"
#include "tagwarden/schema.hpp"

namespace tw::module {

/// The part of a message that a schema knows.
struct Extent {
  std::size_t fields = 0;  // Of a struct. An earlier version lacks some of the optional ones at its end.
  std::size_t bytes = 0;   // A later version has more.
};

/// None if the message is of no version of the schema. It allocates nothing.
std::optional<Extent> extent_of(const Schema& schema, ByteView message);

/// Whether `bytes` are exactly one value of the schema, or of an earlier version of it, so that decoding them
/// cannot fail. A schema with no nodes takes no bytes.
bool conforms(const Schema& schema, ByteView bytes);

/// Whether a later version of the schema could have made them, and this one could not.
bool may_be_of_later_version(const Schema& schema, ByteView bytes);

/// Whether it says that Python reads a list as a dict, which no schema shows.
bool marks_a_dict(const Fact& fact);

/// The positions of the schema's nodes that are dicts, by an ingress port's facts.
std::vector<std::uint32_t> dicts_in(const Schema& schema, const Facts& facts);

/// Whether a value that conforms has one key twice in any of those dicts, which cannot hold it.
bool repeats_a_key(const Schema& schema, std::span<const std::uint32_t> dicts, ByteView bytes);

/// The size of a schema for which all bytes of that size conform, such as a record of numbers; otherwise
/// zero.
std::size_t plain_size(const Schema& schema);

}  // namespace tw::module
