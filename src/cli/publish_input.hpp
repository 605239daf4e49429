#pragma once

// The input of `tagwarden publish`. Everything here throws Error.

#include <istream>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "tagwarden/time.hpp"

namespace tw::cli {

/// One JSON value on each line. It passes over byte-order marks, carriage returns and blank lines.
class JsonLines {
 public:
  static constexpr std::size_t max_line_bytes = std::size_t{32} << 20U;

  explicit JsonLines(std::istream& in);

  std::optional<nlohmann::json> next();
  /// The line that was last read or failed, counted from 1.
  [[nodiscard]] std::uint64_t line() const { return line_; }

 private:
  std::istream& in_;
  std::unique_ptr<char[]> buffer_;
  std::uint64_t line_ = 0;
};

/// A line that names its own port.
struct Envelope {
  std::string port;
  std::optional<nlohmann::json> value;
  std::optional<Tag> tag;
  std::optional<Tag> progress;
};

Envelope open_envelope(nlohmann::json line);

}  // namespace tw::cli
