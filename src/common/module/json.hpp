#pragma once

// Encoded values to and from JSON. A record is an object, an empty optional is null, a duration is text such
// as "40ms", and a float that is not finite is "nan", "inf" or "-inf".
// Both directions throw Error, which names the field.

#include <functional>
#include <nlohmann/json.hpp>

#include "base/enumerators.hpp"
#include "tagwarden/bytes.hpp"
#include "tagwarden/schema.hpp"

namespace tw::module {

struct JsonStyle {
  Enumerators* names = nullptr;   // Without them, an enum's value is a number.
  bool has_nulls = true;          // Otherwise a field that is an empty optional is left out.
  Enumerators* fields = nullptr;  // They tell of the fields of later versions.
};

/// The schema, or a later version that `names` know of if the message goes on past its fields.
const Schema& version_for(const Schema& schema, ByteView bytes, Enumerators* names);

/// A string that is not UTF-8 becomes an array of its bytes. Fields of an unknown, later version are ignored.
nlohmann::json to_json(const Schema& known, ByteView bytes, JsonStyle style = {});

/// Takes one value of a kind that has no children off the front of `in`.
nlohmann::json take_json(Schema::Kind kind, ByteView& in);

/// Every field must be given, except optional ones. Unknown fields and numbers out of range are refused.
/// With `names`, an enum's value may be given by its name too, and a later version's fields are taken.
Bytes from_json(const Schema& schema, const nlohmann::json& value, Enumerators* names = nullptr);

/// The same, but a field that the type lacks is passed over, and `unknown` hears its name. The
/// value was there by `came_by`, so any later answer about the type's fields holds for it.
Bytes from_wider_json(const Schema& schema, const nlohmann::json& value,
                      const std::function<void(const std::string&)>& unknown, Enumerators* names,
                      Enumerators::Clock::time_point came_by);

/// The same as the first, but a field left out, at any depth of records, keeps its value in the encoded
/// `defaults`.
Bytes from_json(const Schema& schema, const nlohmann::json& value, ByteView defaults);

}  // namespace tw::module
