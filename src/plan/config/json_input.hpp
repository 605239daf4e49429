#pragma once

// Messages as users write them, for `publish` and the MQTT bridge. Everything here throws Error.

#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "tagwarden/time.hpp"

namespace tw::config {

inline constexpr std::size_t max_json_bytes = std::size_t{32} << 20U;

/// A fraction whose spelling passes `stays_text` becomes a string. See also base/long_number.hpp.
nlohmann::json parse_json(std::string_view text, bool (*stays_text)(const std::string&) = nullptr);

/// Reads "1.5s", or "1.5s+2" for microstep 2.
Tag parse_tag_text(const std::string& text);

/// A value with its port, its tag or both.
struct Envelope {
  std::string port;
  std::optional<nlohmann::json> value;
  std::optional<Tag> tag;
  std::optional<Tag> progress;
};

/// A field that an envelope does not have is refused, or else passed over and named to `unknown`.
Envelope open_envelope(nlohmann::json line, const std::function<void(const std::string&)>& unknown = nullptr);

}  // namespace tw::config
