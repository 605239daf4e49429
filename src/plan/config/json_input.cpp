#include "config/json_input.hpp"

#include <charconv>
#include <set>

#include "base/error.hpp"
#include "base/long_number.hpp"
#include "base/text.hpp"
#include "config/suggest.hpp"

namespace tw::config {
namespace {

using nlohmann::json;

constexpr std::size_t max_depth = 100;

/// The library's own way to watch a parse, a callback, takes quadratic time on an array of objects.
class StrictBuilder : public ExactJsonBuilder {
 public:
  StrictBuilder(json& value, bool (*stays_text)(const std::string&))
      : ExactJsonBuilder(value), stays_text_(stays_text) {}

  bool number_float(double number, const std::string& spelling) {
    if (stays_text_ == nullptr || !stays_text_(spelling))
      return ExactJsonBuilder::number_float(number, spelling);
    std::string text = spelling;
    return string(text);
  }

  bool start_array(std::size_t size) { return descend() && ExactJsonBuilder::start_array(size); }
  bool start_object(std::size_t size) { return descend() && ExactJsonBuilder::start_object(size); }
  bool end_array() { return ascend() && ExactJsonBuilder::end_array(); }
  bool end_object() { return ascend() && ExactJsonBuilder::end_object(); }

  bool key(std::string& name) {
    if (!fields_.back().insert(name).second) throw Error("the field \"{:.80}\" is given twice", name);
    return ExactJsonBuilder::key(name);
  }

 private:
  bool descend() {
    if (fields_.size() >= max_depth) throw Error("the value is nested more than {} deep", max_depth);
    fields_.emplace_back();
    return true;
  }

  bool ascend() {
    fields_.pop_back();
    return true;
  }

  bool (*stays_text_)(const std::string&);
  std::vector<std::set<std::string>> fields_;  // Of each open array or object.
};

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

void read_field(Envelope& envelope, const std::string& field, json& value,
                const std::function<void(const std::string&)>& unknown) {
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
  } else if (unknown) {
    unknown(field);
  } else {
    const std::vector<std::string> known{"port", "value", "tag", "progress", "end"};
    throw Error("there is no such field{}", suggest(field, known));
  }
}

}  // namespace

json parse_json(std::string_view text, bool (*stays_text)(const std::string&)) {
  // The library would take it for the end.
  if (text.find('\0') != std::string_view::npos) throw Error("not JSON: there is a zero byte");
  try {
    json value;
    StrictBuilder builder{value, stays_text};
    json::sax_parse(text, &builder);
    return value;
  } catch (const json::exception& error) {
    // The library's text begins with its own error code, and a line number that is always 1.
    const std::string_view cause = error.what();
    const std::size_t column = cause.find("column");
    throw Error("not JSON: {:.200}",
                cause.substr(column != std::string_view::npos ? column : cause.find(' ') + 1));
  }
}

Tag parse_tag_text(const std::string& text) {
  const std::size_t plus = text.find('+', 1);
  Tag tag{parse_duration(text.substr(0, plus))};
  if (plus != std::string::npos) {
    const char* const end = text.data() + text.size();
    const auto [last, error] = std::from_chars(text.data() + plus + 1, end, tag.microstep);
    if (error != std::errc{} || last != end) throw Error("\"{}\" has no valid microstep after the +", text);
  }
  if (tag.time < Time{} || tag.time == forever) throw Error("a tag's time must be finite and not negative");
  return tag;
}

Envelope open_envelope(json line, const std::function<void(const std::string&)>& unknown) {
  if (!line.is_object()) throw Error(R"(expected an object such as {{"tag": ..., "value": ...}})");
  Envelope envelope;
  for (const auto& [field, value] : line.items()) {
    try {
      read_field(envelope, field, value, unknown);
    } catch (const Error& error) {
      throw Error("field \"{:.80}\": {}", field, error.what());
    }
  }
  return envelope;
}

}  // namespace tw::config
