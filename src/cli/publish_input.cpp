#include "cli/publish_input.hpp"

#include "base/error.hpp"

namespace tw::cli {

using nlohmann::json;

JsonLines::JsonLines(std::istream& in)
    : in_(in), buffer_(std::make_unique_for_overwrite<char[]>(max_line_bytes)) {}

std::optional<json> JsonLines::next() {
  while (!in_.eof()) {
    ++line_;
    in_.getline(buffer_.get(), max_line_bytes);
    if (in_.bad()) throw Error("the input cannot be read");
    if (in_.fail() && !in_.eof())
      throw Error("the line is longer than the limit of {} bytes", max_line_bytes);
    std::string_view text(buffer_.get(), in_.gcount() - (in_.eof() ? 0 : 1));
    if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF"))
      throw Error("this is UTF-16; save it as UTF-8");
    if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
    if (text.find('\0') != std::string_view::npos) throw Error("not JSON: there is a zero byte");
    if (text.find_first_not_of(" \t\r") == std::string_view::npos) continue;
    try {
      return std::make_optional(config::parse_json(text));
    } catch (const Error& error) {
      throw Error("{}. Each line must hold one whole value; `jq -c '.[]'` makes such lines of an array",
                  error.what());
    }
  }
  return std::nullopt;
}

config::Envelope open_line(json line) {
  if (!line.contains("port")) {
    throw Error(R"(expected {{"port": ..., "value": ...}}, since the command line names no port)");
  }
  return config::open_envelope(std::move(line));
}

}  // namespace tw::cli
