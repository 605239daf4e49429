#pragma once

// A correction carries the tag that it should have had in one of its optional last fields.

#include "tagwarden/codec.hpp"
#include "tagwarden/schema.hpp"
#include "tagwarden/time.hpp"

namespace tw::client {

bool has_first_tag(const Schema& schema);
/// For a value of a type that has the field. One that the program has set is left as it is.
void set_first_tag(const Schema& schema, Bytes& value, Time first);

}  // namespace tw::client
