#pragma once

#include <span>

#include "tagwarden/bytes.hpp"
#include "tagwarden/schema.hpp"

namespace tw::module {

/// Whether `bytes` are exactly one value of the schema, so that decoding them cannot fail.
/// It allocates nothing. A schema with no nodes takes no bytes.
bool conforms(const Schema& schema, ByteView bytes);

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
