#pragma once

// The input of `tagwarden publish`. Everything here throws Error.

#include <functional>
#include <istream>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "config/json_input.hpp"
#include "storage/descriptor.hpp"
#include "tagwarden/presence.hpp"

namespace tw::cli {

/// A file, or the standard input. It calls `check`, which may throw, before each read and often while it
/// waits.
class WatchfulInput final : public std::streambuf {
 public:
  /// An empty name means the standard input.
  explicit WatchfulInput(const std::string& name);
  std::function<void()> check = [] {};

 private:
  int_type underflow() override;

  storage::Descriptor file_;
  std::vector<char> buffer_;
};

/// One JSON value on each line. It passes over byte-order marks, carriage returns and blank lines.
class JsonLines {
 public:
  static constexpr std::size_t max_line_bytes = config::max_json_bytes;

  explicit JsonLines(std::istream& in);

  std::optional<nlohmann::json> next();
  /// The line that was last read or failed, counted from 1.
  [[nodiscard]] std::uint64_t line() const { return line_; }

 private:
  std::istream& in_;
  std::unique_ptr<char[]> buffer_;
  std::uint64_t line_ = 0;
};

/// For a line that must name its own port.
config::Envelope open_line(nlohmann::json line);

struct SignLine {
  std::string port;
  Sign sign = Sign::on;
};

/// For a line that has a "sign".
SignLine open_sign_line(const nlohmann::json& line);

}  // namespace tw::cli
