#include "mqtt/payload.hpp"

#include "base/error.hpp"
#include "base/json.hpp"
#include "config/json_input.hpp"
#include "module/conform.hpp"

namespace tw::mqtt {
namespace {

using Kind = Schema::Kind;

/// A string or a list of bytes, perhaps as the only field of a record: its encoding is a count and the bytes.
bool is_plain_bytes(std::span<const Schema::Node> nodes) {
  if (nodes.empty()) return false;
  if (nodes[0].kind == Kind::record) return nodes[0].count == 1 && is_plain_bytes(nodes.subspan(1));
  return nodes[0].kind == Kind::string || (nodes[0].kind == Kind::list && nodes[1].kind == Kind::u8);
}

std::string_view characters_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// A dot leads into an object, unless it is part of a field's name.
const nlohmann::json* field_of(const nlohmann::json& json, const std::string& path) {
  if (const auto field = json.find(path); field != json.end()) return field->is_null() ? nullptr : &*field;
  const std::size_t dot = path.find('.');
  const auto inner = json.find(path.substr(0, dot));
  return inner == json.end() ? nullptr : field_of(*inner, path.substr(dot + 1));
}

std::optional<std::uint64_t> number_in(const nlohmann::json& json, const InRoute& route) {
  if (route.sequence.empty()) return std::nullopt;
  const nlohmann::json* const field =
      route.sequence == whole_payload ? &json : field_of(json, route.sequence);
  if (field == nullptr || !field->is_number_unsigned())
    throw Error("it has no whole number from 0 up in '{}', which is its route's sequence", route.sequence);
  return field->get<std::uint64_t>();
}

}  // namespace

void check_format(Format format, const Schema& schema, const std::string& port) {
  if (format == Format::raw && !is_plain_bytes(schema.nodes))
    throw Error("the raw format is for a string or a list of bytes, but {} carries a {}", port, schema.name);
}

Reading read_payload(const InRoute& route, const Schema& schema, ByteView payload,
                     const UnknownField& unknown, Enumerators* names,
                     Enumerators::Clock::time_point came_by) {
  if (payload.size() > config::max_json_bytes)
    throw Error("it has {} bytes, and the limit is {}", payload.size(), config::max_json_bytes);
  const Format format = route.format;
  if (format == Format::encoded) {
    if (!module::conforms(module::version_for(schema, payload, names), payload))
      throw Error("the bytes are not an encoded {}", schema.name);
    return {copy_of(payload)};
  }
  if (format == Format::raw) {
    Bytes value = to_bytes(static_cast<std::uint32_t>(payload.size()));
    append(value, payload);
    return {std::move(value)};
  }
  // A device in C often sends its string's terminator too.
  const std::string_view text = characters_of(payload);
  nlohmann::json json = config::parse_json(text.substr(0, text.find_last_not_of('\0') + 1));
  const UnknownField unused = [&](const std::string& field) {
    if (field != route.id && field != route.sequence) unknown(field);
  };
  if (format == Format::json) {
    Bytes value = module::from_wider_json(schema, json, unused, names, came_by);
    if (!route.id.empty() && route.id != whole_payload && field_of(json, route.id) == nullptr)
      throw Error("it lacks the field '{}', which is its route's id", route.id);
    return {.value = std::move(value), .number = number_in(json, route)};
  }
  const auto number = json.contains("value") ? number_in(json, route) : std::nullopt;
  const config::Envelope envelope = config::open_envelope(std::move(json), unused);
  if (!envelope.port.empty()) throw Error("the topic chooses the port, so the message names none");
  Reading reading{.tag = envelope.tag, .progress = envelope.progress, .number = number};
  if (envelope.value)
    reading.value = module::from_wider_json(schema, *envelope.value, unknown, names, came_by);
  return reading;
}

std::string write_payload(Format format, const Received& message,
                          std::optional<std::chrono::milliseconds> expires, module::JsonStyle style) {
  const ByteView bytes = message.payload;
  if (format == Format::encoded) return std::string{characters_of(bytes)};
  if (format == Format::raw) return std::string{characters_of(bytes.subspan(sizeof(std::uint32_t)))};
  nlohmann::json json = module::to_json(*message.source->schema, bytes, style);
  if (format == Format::envelope) {
    json = {{"id", message.id()}, {"tag", tag_json(message.tag)}, {"value", std::move(json)}};
    if (expires) json["expires_unix_ms"] = expires->count();
  }
  return json_line(json);
}

}  // namespace tw::mqtt
