#pragma once

#include "tagwarden/bytes.hpp"
#include "tagwarden/schema.hpp"

namespace tw::module {

/// Whether `bytes` are exactly one value of the schema, so that decoding them cannot fail.
/// It allocates nothing. A schema with no nodes takes no bytes.
bool conforms(const Schema& schema, ByteView bytes);

/// Whether a value that conforms is for a Python dict, which cannot hold it. A schema does not show a dict
/// within another type.
bool repeats_a_key(const Schema& schema, ByteView bytes);

/// The size of a schema for which all bytes of that size conform, such as a record of numbers; otherwise
/// zero.
std::size_t plain_size(const Schema& schema);

}  // namespace tw::module
