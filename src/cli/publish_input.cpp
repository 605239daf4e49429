#include "cli/publish_input.hpp"

#include "base/error.hpp"
#include "cli/connect.hpp"
#include "config/suggest.hpp"

namespace tw::cli {
namespace {

using nlohmann::json;

constexpr int max_depth = 100;

json parse(std::string_view text) {
  try {
    return json::parse(text, [](int depth, json::parse_event_t, json&) {
      if (depth > max_depth) throw Error("the value is nested more than {} deep", max_depth);
      return true;
    });
  } catch (const json::exception& error) {
    // The library's text begins with its own error code, and a line number that is always 1.
    const std::string_view cause = error.what();
    const std::size_t column = cause.find("column");
    throw Error("not JSON: {:.200}",
                cause.substr(column != std::string_view::npos ? column : cause.find(' ') + 1));
  }
}

Tag read_tag(const json& value) {
  if (value.is_string()) return parse_tag_text(value.get<std::string>());
  const auto whole = [&](const char* field, std::uint64_t most) {
    return value.contains(field) && value[field].is_number_unsigned() &&
           value[field].get<std::uint64_t>() <= most;
  };
  const bool has_microstep = whole("microstep", std::numeric_limits<std::uint32_t>::max());
  if (!whole("time_ns", forever.count() - 1) || value.size() != (has_microstep ? 2 : 1)) {
    throw Error(R"(expected a tag such as "1.5s", "1.5s+2" or {{"time_ns": 1500000000, "microstep": 2}})");
  }
  return {Time{value["time_ns"].get<std::int64_t>()}, value.value("microstep", std::uint32_t{0})};
}

void read_field(Envelope& envelope, const std::string& field, json& value) {
  if (field == "port") {
    if (!value.is_string()) throw Error("expected a port's name");
    envelope.port = value.get<std::string>();
  } else if (field == "value") {
    envelope.value.emplace(std::move(value));
  } else if (field == "tag") {
    envelope.tag = read_tag(value);
  } else if (field == "progress") {
    envelope.progress = std::max(envelope.progress.value_or(Tag{}), read_tag(value));
  } else if (field == "end") {
    if (!value.is_boolean()) throw Error("expected true or false");
    if (value.get<bool>()) envelope.progress = Tag::never();
  } else {
    const std::vector<std::string> known{"port", "value", "tag", "progress", "end"};
    throw Error("there is no such field{}", config::suggest(field, known));
  }
}

}  // namespace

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
    if (text.find_first_not_of(" \t\r") != std::string_view::npos) return std::make_optional(parse(text));
  }
  return std::nullopt;
}

Envelope open_envelope(json line) {
  if (!line.contains("port")) {
    throw Error(R"(expected {{"port": ..., "value": ...}}, since the command line names no port)");
  }
  Envelope envelope;
  for (const auto& [field, value] : line.items()) {
    try {
      read_field(envelope, field, value);
    } catch (const Error& error) {
      throw Error("field \"{:.80}\": {}", field, error.what());
    }
  }
  return envelope;
}

}  // namespace tw::cli
