#pragma once

// A message's type as text, which `tagwarden types` writes and the calls take.

#include <string_view>

#include "tagwarden/schema.hpp"

namespace tw::c {

struct Description {
  Schema schema;
  Facts facts;
};

std::string description_text(const Description& description);
/// Throws BadArgument. It does not check that the nodes make a tree.
Description parse_description(std::string_view text);

}  // namespace tw::c
