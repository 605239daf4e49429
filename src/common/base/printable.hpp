#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

namespace tw {

/// For text that a client may have chosen. Control characters, but for those `kept`, become such as `\x1b`,
/// so that they can neither steer a terminal nor forge a line.
inline std::string printable(std::string_view text, std::string_view kept = {}) {
  const auto byte = [&](std::size_t at) -> unsigned { return at < text.size() ? text[at] & 0xFFU : 0; };
  // From U+0080 to U+009F, in UTF-8.
  const auto begins_wide_control = [&](std::size_t at) {
    return byte(at) == 0xC2 && (byte(at + 1) & 0xE0U) == 0x80;
  };
  std::string shown;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (begins_wide_control(at)) {
      shown += fmt::format("\\u{:04x}", byte(++at));
    } else if ((byte(at) < ' ' || byte(at) == 0x7F) && kept.find(text[at]) == std::string_view::npos) {
      shown += fmt::format("\\x{:02x}", byte(at));
    } else {
      shown += text[at];
    }
  }
  return shown;
}

/// For text that may rightly have several lines, such as a traceback.
inline std::string printable_lines(std::string_view text) { return printable(text, "\n\t"); }

}  // namespace tw
