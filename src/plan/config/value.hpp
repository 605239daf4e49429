#pragma once

// One value from a TOML file or a table's cell. A cell is always text, so text may stand for a number or a
// boolean. Each conversion throws Error.

#include <toml++/toml.h>

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "tagwarden/time.hpp"

namespace tw::config {

using Value = nlohmann::json;

Value to_value(const toml::node& node);

/// What text spells: a number, a boolean, a list or a record. Anything else is returned as it is.
Value spelt_by(const Value& value);

/// Whether it reads like a name, and not like a number, a duration, a boolean or a list.
bool is_word(std::string_view text);

/// Throws Error for text like "2.000", which is 2 to some and 2000 to others.
void check_whole_is_plain(const Value& value);

/// Short enough for a message.
std::string quoted(const Value& value);

std::string as_text(const Value& value);
/// One text, or a list of them.
std::vector<std::string> as_texts(const Value& value);
bool as_bool(const Value& value);
std::uint32_t as_whole(const Value& value, std::uint32_t least, std::uint32_t most);
std::uint32_t as_copies(const Value& value);
/// Zero or more, and finite.
Duration as_duration(const Value& value);
/// Zero or more, or "forever".
Duration as_wait(const Value& value);

/// Refuses a name that could not stand in a pattern or be a folder's.
void check_name(std::string_view name);

}  // namespace tw::config
