#include "module/json.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <cmath>
#include <utility>

#include "base/error.hpp"
#include "base/json.hpp"
#include "base/text.hpp"
#include "module/conform.hpp"
#include "module/shape.hpp"
#include "tagwarden/message.hpp"

namespace tw::module {
namespace {

using Json = nlohmann::json;
using Kind = Schema::Kind;

/// Where a value stands in its message. It is spelt out only when that is needed.
struct Path {
  const Path* parent = nullptr;
  std::string_view field;  // Empty for an item of a list.
  std::size_t item = 0;
  int optionals = 0;

  [[nodiscard]] std::string text() const {
    if (parent == nullptr) return "";
    const std::string above = parent->text();
    if (field.empty()) return fmt::format("{}[{}]", above, item);
    return fmt::format("{}{}{}", above, above.empty() ? "" : ".", field);
  }

  /// As Enumerators has it.
  [[nodiscard]] std::string place() const {
    std::string text = parent == nullptr ? "" : parent->place() + (field.empty() ? "[]" : ".");
    text += field;
    for (int each = 0; each < optionals; ++each) text += "[]";
    return text;
  }

  [[nodiscard]] Path in_optional() const { return {parent, field, item, optionals + 1}; }

  [[noreturn]] void refuse(std::string_view why) const {
    if (parent == nullptr) throw Error("{}", why);
    throw Error("field '{}': {}", text(), why);
  }

  [[noreturn]] void expected(std::string_view what, const Json& got) const {
    if (is_long_number(got)) refuse(fmt::format("expected {}, got {:.60}", what, spelling_of(got)));
    const bool brief = got.is_number() || got.is_boolean() || got.is_null();
    if (got.is_string() && got.get_ref<const std::string&>().size() <= 40) {
      refuse(fmt::format("expected {}, got a string, {}", what,
                         got.dump(-1, ' ', true, Json::error_handler_t::replace)));
    }
    const char* article = got.is_string() ? "a " : "an ";
    refuse(fmt::format("expected {}, got {}", what,
                       brief ? got.dump() : article + std::string{got.type_name()}));
  }
};

template <class T>
T read(ByteView& in, const Path& path) {
  T value{};
  try {
    decode(in, value);
  } catch (const DecodeError& error) {
    path.refuse(error.what());
  }
  return value;
}

template <class T>
Json number_to_json(T number) {
  if constexpr (std::is_floating_point_v<T>) {
    if (std::isnan(number)) return "nan";
    if (std::isinf(number)) return number > 0 ? "inf" : "-inf";
  }
  return number;
}

/// JSON text is Unicode, so a string that holds other bytes becomes an array of them.
Json text_to_json(std::string text) {
  namespace utf = boost::locale::utf;
  for (auto next = text.cbegin(); next != text.cend();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, text.cend())))
      return std::vector<std::uint8_t>(text.begin(), text.end());
  }
  return text;
}

/// Writing a value out takes stack for each level.
class ShallowBuilder : public ExactJsonBuilder {
 public:
  explicit ShallowBuilder(Json& value) : ExactJsonBuilder(value, false) {}

  bool start_array(std::size_t size) { return --levels_left_ >= 0 && ExactJsonBuilder::start_array(size); }
  bool start_object(std::size_t size) { return --levels_left_ >= 0 && ExactJsonBuilder::start_object(size); }
  bool end_array() { return ++levels_left_ > 0 && ExactJsonBuilder::end_array(); }
  bool end_object() { return ++levels_left_ > 0 && ExactJsonBuilder::end_object(); }

 private:
  int levels_left_ = 256;
};

/// A federate may have put anything there, and its message must still be shown. So other text stays a string.
Json embedded_json(std::string text) {
  Json value;
  ShallowBuilder builder{value};
  if (text.find('\0') != std::string::npos || !Json::sax_parse(text, &builder))
    return text_to_json(std::move(text));
  return value;
}

Json read_value(const Schema& schema, std::size_t position, ByteView& in, const Path& path,
                JsonStyle style = {}) {
  const Schema::Node& node = schema.nodes.at(position);
  Json value;
  switch (node.kind) {
    case Kind::boolean:
      return read<bool>(in, path);
    case Kind::duration:
      return to_text(read<Duration>(in, path));
    case Kind::string:
      return (node.count == 0 ? text_to_json : embedded_json)(read<std::string>(in, path));
    case Kind::optional:
      return read<bool>(in, path) ? read_value(schema, position + 1, in, path.in_optional(), style) : Json{};
    case Kind::list:
    case Kind::array: {
      const std::uint32_t count = node.kind == Kind::list ? read<std::uint32_t>(in, path) : node.count;
      if (node.kind == Kind::list && count > in.size()) path.refuse("a list is longer than its bytes");
      value = Json::array();
      for (std::size_t i = 0; i < count; ++i) {
        value.push_back(read_value(schema, position + 1, in, {&path, {}, i}, style));
      }
      return value;
    }
    case Kind::record:
      value = Json::object();
      for (std::size_t i = 0, child = position + 1; i < node.count; ++i, child = end_of(schema, child)) {
        const std::string& field = schema.nodes.at(child).field;
        const bool is_optional = schema.nodes[child].kind == Kind::optional;
        const bool is_lacking = position == 0 && is_optional && in.empty();
        Json inner = is_lacking ? Json{} : read_value(schema, child, in, {&path, field}, style);
        if (style.has_nulls || !inner.is_null() || !is_optional) value[field] = std::move(inner);
      }
      return value;
    default:
      with_number(node.kind, [&]<class T>(T) { value = number_to_json(read<T>(in, path)); });
      if (style.names != nullptr && value.is_number_integer()) {
        if (auto name = style.names->name_of(path.place(), value.get<std::int64_t>())) return *name;
      }
      return value;
  }
}

template <std::integral T>
T number_from_json(const Json& value, const Path& path) {
  if (value.is_number_float()) {  // Data tools write 3 as 3.0. Past 2^53 its digits may already be lost.
    const auto number = value.get<double>();
    if (std::abs(number) < 0x1p53 && std::trunc(number) == number)
      return number_from_json<T>(static_cast<std::int64_t>(number), path);
  }
  const bool fits = value.is_number_unsigned()
                        ? std::in_range<T>(value.get<std::uint64_t>())
                        : value.is_number_integer() && std::in_range<T>(value.get<std::int64_t>());
  using Limits = std::numeric_limits<T>;
  if (!fits)
    path.expected(fmt::format("a whole number from {} to {}", +Limits::min(), +Limits::max()), value);
  return value.get<T>();
}

template <std::floating_point T>
T number_from_json(const Json& value, const Path& path) {
  using Limits = std::numeric_limits<T>;
  if (is_long_number(value)) return number_from_json<T>(Json::parse(spelling_of(value)), path);
  if (!value.is_number()) {
    if (value == "nan") return Limits::quiet_NaN();
    if (value == "inf") return Limits::infinity();
    if (value == "-inf") return -Limits::infinity();
    path.expected("a number", value);
  }
  const auto number = value.get<double>();
  if (std::isfinite(number) && std::isinf(static_cast<T>(number))) {
    path.expected(fmt::format("a number no larger than {}", Limits::max()), value);
  }
  return static_cast<T>(number);
}

Duration duration_from_json(const Json& value, const Path& path) {
  if (!value.is_string()) path.expected("a duration such as \"40ms\"", value);
  try {
    return parse_duration(value.get_ref<const std::string&>());
  } catch (const Error& error) {
    path.refuse(error.what());
  }
}

struct Encoder {
  const Schema& schema;
  Bytes out;
  const std::function<void(const std::string&)>* unknown = nullptr;
  Enumerators* names = nullptr;

  /// `defaults`, if not null, holds the encoded default of this value, and is moved past it.
  void write(std::size_t position, const Json& value, const Path& path, ByteView* defaults = nullptr) {
    const Schema::Node& node = schema.nodes.at(position);
    if (node.kind == Kind::record) return write_record(position, value, path, defaults);
    if (defaults != nullptr) read_value(schema, position, *defaults, path);
    switch (node.kind) {
      case Kind::boolean:
        if (!value.is_boolean()) path.expected("true or false", value);
        return encode(out, value.get<bool>());
      case Kind::duration:
        return encode(out, duration_from_json(value, path));
      case Kind::string:
        return node.count == 0 ? write_text(value, path) : encode(out, json_line(value));
      case Kind::optional:
        encode(out, !value.is_null());
        if (!value.is_null()) write(position + 1, value, path.in_optional());
        return;
      case Kind::list:
      case Kind::array:
        return write_items(position, value, path);
      default:
        with_number(node.kind,
                    [&]<class T>(T) { encode(out, number_from_json<T>(without_name(value, path), path)); });
    }
  }

  [[nodiscard]] Json without_name(const Json& value, const Path& path) const {
    if (names == nullptr || !value.is_string()) return value;
    if (const auto number = names->number_of(path.place(), value.get_ref<const std::string&>()))
      return *number;
    const std::vector<std::string> known = names->names_in(path.place());
    if (!known.empty()) path.expected(fmt::format("a number or one of {}", fmt::join(known, ", ")), value);
    return value;
  }

  void write_text(const Json& value, const Path& path) {
    if (value.is_string()) return encode(out, value.get_ref<const std::string&>());
    std::string bytes;
    for (std::size_t i = 0; value.is_array() && i < value.size() && value[i].is_number(); ++i)
      bytes += static_cast<char>(number_from_json<std::uint8_t>(value[i], {&path, {}, i}));
    // Only what could not have been a string, so that a list of numbers in the wrong field is still refused.
    if (text_to_json(bytes) != value) path.expected("a string", value);
    encode(out, bytes);
  }

  void write_items(std::size_t position, const Json& value, const Path& path) {
    const Schema::Node& node = schema.nodes[position];
    if (!value.is_array()) path.expected("an array", value);
    if (node.kind == Kind::list) {
      encode(out, static_cast<std::uint32_t>(value.size()));
    } else if (value.size() != node.count) {
      path.refuse(fmt::format("expected {} items, got {}", node.count, value.size()));
    }
    for (std::size_t i = 0; i < value.size(); ++i) write(position + 1, value[i], {&path, {}, i});
  }

  void write_record(std::size_t position, const Json& value, const Path& path, ByteView* defaults) {
    if (!value.is_object()) path.expected("an object", value);
    std::vector<std::size_t> children;
    std::vector<std::string_view> fields;
    for (std::size_t child = position + 1; children.size() < schema.nodes[position].count;
         child = end_of(schema, child)) {
      children.push_back(child);
      fields.emplace_back(schema.nodes.at(child).field);
    }
    for (const auto& entry : value.items()) {
      if (std::ranges::find(fields, entry.key()) != fields.end()) continue;
      if (unknown != nullptr) {
        (*unknown)(entry.key());
        continue;
      }
      const std::string known = fields.empty() ? "none" : fmt::format("{}", fmt::join(fields, ", "));
      path.refuse(fmt::format("unknown field '{}' (known: {})", entry.key(), known));
    }
    for (const std::size_t child : children) write_field(child, value, path, defaults);
  }

  void write_field(std::size_t position, const Json& record, const Path& parent, ByteView* defaults) {
    const Schema::Node& node = schema.nodes[position];
    const Path path{&parent, node.field};
    if (const auto given = record.find(node.field); given != record.end()) {
      write(position, *given, path, defaults);
    } else if (defaults != nullptr) {
      const ByteView before = *defaults;
      read_value(schema, position, *defaults, path);
      append(out, before.first(before.size() - defaults->size()));
    } else if (node.kind == Kind::optional) {
      encode(out, false);
    } else {
      path.refuse("it is missing");
    }
  }
};

Bytes encode_json(const Schema& schema, const Json& value, ByteView* defaults, Enumerators* names = nullptr,
                  const std::function<void(const std::string&)>* unknown = nullptr,
                  Enumerators::Clock::time_point came_by = Enumerators::Clock::now()) {
  static const Schema no_fields{.nodes = {{.kind = Kind::record}}};
  const Schema* version = schema.nodes.empty() ? &no_fields : &schema;
  if (names != nullptr && value.is_object() && can_grow(schema)) {
    for (const auto& entry : value.items()) version = &names->version_with(*version, entry.key(), came_by);
  }
  Encoder encoder{*version, {}, unknown, names};
  encoder.write(0, value, {}, defaults);
  return std::move(encoder.out);
}

}  // namespace

const Schema& version_for(const Schema& schema, ByteView bytes, Enumerators* names) {
  const Schema* version = &schema;
  while (names != nullptr && may_be_of_later_version(*version, bytes)) {
    const Schema& longer = names->version_after(*version);
    if (&longer == std::exchange(version, &longer)) break;
  }
  return *version;
}

Json to_json(const Schema& known, ByteView bytes, JsonStyle style) {
  const Schema& schema = version_for(known, bytes, style.fields);
  Json value = schema.nodes.empty() ? Json::object() : read_value(schema, 0, bytes, {}, style);
  if (!(can_grow(schema) ? may_be_later_fields(bytes) : bytes.empty()))
    throw Error("{} bytes are left over after the value", bytes.size());
  return value;
}

Bytes from_json(const Schema& schema, const Json& value, Enumerators* names) {
  return encode_json(schema, value, nullptr, names);
}

Bytes from_wider_json(const Schema& schema, const Json& value,
                      const std::function<void(const std::string&)>& unknown, Enumerators* names,
                      Enumerators::Clock::time_point came_by) {
  return encode_json(schema, value, nullptr, names, &unknown, came_by);
}

Bytes from_json(const Schema& schema, const Json& value, ByteView defaults) {
  return encode_json(schema, value, &defaults);
}

Json take_json(Schema::Kind kind, ByteView& in) { return read_value({.nodes = {{kind}}}, 0, in, {}); }

}  // namespace tw::module
