#pragma once

// Encoded values to and from JSON. A record is an object, an empty optional is null, a duration is text such
// as "40ms", and a float that is not finite is "nan", "inf" or "-inf".
// Both directions throw Error, which names the field.

#include <functional>
#include <nlohmann/json.hpp>

#include "tagwarden/bytes.hpp"
#include "tagwarden/schema.hpp"

namespace tw::module {

/// A string that is not UTF-8 becomes an array of its bytes.
nlohmann::json to_json(const Schema& schema, ByteView bytes);

/// Every field must be given, except optional ones. Unknown fields and numbers out of range are refused.
Bytes from_json(const Schema& schema, const nlohmann::json& value);

/// The same, but a field that the type lacks is passed over, and `unknown` hears its name.
Bytes from_wider_json(const Schema& schema, const nlohmann::json& value,
                      const std::function<void(const std::string&)>& unknown);

/// The same as the first, but a field left out, at any depth of records, keeps its value in the encoded
/// `defaults`.
Bytes from_json(const Schema& schema, const nlohmann::json& value, ByteView defaults);

}  // namespace tw::module
