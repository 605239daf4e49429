#pragma once

#include <string>

namespace tw {

/// A field that holds any JSON value, as its text: `2.5`, `"port"` or `[1,2]`. Wherever a message is read or
/// written as JSON, the value itself stands in the field.
struct AnyJson {
  std::string text = "null";
  friend bool operator==(const AnyJson&, const AnyJson&) = default;
};

}  // namespace tw
