#include "mqtt/packets.hpp"

#include <mqtt_protocol.h>

#include <algorithm>

#include "base/error.hpp"
#include "tagwarden/codec.hpp"

namespace tw::mqtt {
namespace {

constexpr std::size_t most_text_bytes = 65'535;

template <std::size_t Size>
std::uint32_t take_number(ByteView& in) {
  std::uint32_t number = 0;
  for (const std::uint8_t byte : take(in, Size)) number = number << 8U | byte;
  return number;
}

/// Seven bits a byte, the lowest first. Nothing if it is cut short.
std::optional<std::uint32_t> try_variable(ByteView& in) {
  std::uint32_t number = 0;
  for (unsigned shift = 0; !in.empty(); shift += 7) {
    const std::uint32_t byte = take_number<1>(in);
    number |= (byte & 0x7FU) << shift;
    if (byte < 0x80) return number;
    if (shift == 21) throw DecodeError("a length has more than four bytes");
  }
  return std::nullopt;
}

std::uint32_t take_variable(ByteView& in) {
  const std::optional<std::uint32_t> number = try_variable(in);
  if (!number) throw DecodeError("a length is cut short");
  return *number;
}

ByteView take_text(ByteView& in) { return take(in, take_number<2>(in)); }

Reason take_reason(ByteView& in) { return in.empty() ? Reason{} : static_cast<Reason>(take_number<1>(in)); }

/// Zero for one that is no number.
std::uint32_t take_value(std::uint32_t property, ByteView& in) {
  switch (property) {
    case MQTT_PROP_PAYLOAD_FORMAT_INDICATOR:
    case MQTT_PROP_MAXIMUM_QOS:
    case MQTT_PROP_RETAIN_AVAILABLE:
    case MQTT_PROP_WILDCARD_SUB_AVAILABLE:
    case MQTT_PROP_SUBSCRIPTION_ID_AVAILABLE:
    case MQTT_PROP_SHARED_SUB_AVAILABLE:
      return take_number<1>(in);
    case MQTT_PROP_SERVER_KEEP_ALIVE:
    case MQTT_PROP_RECEIVE_MAXIMUM:
    case MQTT_PROP_TOPIC_ALIAS_MAXIMUM:
    case MQTT_PROP_TOPIC_ALIAS:
      return take_number<2>(in);
    case MQTT_PROP_MESSAGE_EXPIRY_INTERVAL:
    case MQTT_PROP_SESSION_EXPIRY_INTERVAL:
    case MQTT_PROP_MAXIMUM_PACKET_SIZE:
      return take_number<4>(in);
    case MQTT_PROP_SUBSCRIPTION_IDENTIFIER:
      return take_variable(in);
    case MQTT_PROP_USER_PROPERTY:
      take_text(in);
      [[fallthrough]];
    case MQTT_PROP_CONTENT_TYPE:
    case MQTT_PROP_RESPONSE_TOPIC:
    case MQTT_PROP_CORRELATION_DATA:
    case MQTT_PROP_ASSIGNED_CLIENT_IDENTIFIER:
    case MQTT_PROP_AUTHENTICATION_METHOD:
    case MQTT_PROP_AUTHENTICATION_DATA:
    case MQTT_PROP_RESPONSE_INFORMATION:
    case MQTT_PROP_SERVER_REFERENCE:
    case MQTT_PROP_REASON_STRING:
      take_text(in);
      return 0;
    default:
      throw DecodeError("a broker sends no property " + std::to_string(property));
  }
}

template <class Visit>
void take_properties(ByteView& in, Visit visit) {
  for (ByteView all = take(in, take_variable(in)); !all.empty();) {
    const std::uint32_t property = take_variable(all);
    visit(property, take_value(property, all));
  }
}

Welcome read_welcome(ByteView body) {
  Welcome welcome;
  welcome.resumed = (take_number<1>(body) & 1U) != 0;
  welcome.reason = static_cast<Reason>(take_number<1>(body));
  // An older broker refuses with a number below 0x80, and has no properties.
  if (welcome.reason != Reason{}) {
    if (welcome.reason < Reason::failed) welcome.reason = Reason{MQTT_RC_UNSUPPORTED_PROTOCOL_VERSION};
    return welcome;
  }
  take_properties(body, [&](std::uint32_t property, std::uint32_t value) {
    if (property == MQTT_PROP_SESSION_EXPIRY_INTERVAL) welcome.session_expiry = value;
    if (property == MQTT_PROP_MAXIMUM_PACKET_SIZE) welcome.most_packet_bytes = value;
    if (property == MQTT_PROP_RECEIVE_MAXIMUM) welcome.window = std::max(value, 1U);
    if (property == MQTT_PROP_SERVER_KEEP_ALIVE) welcome.keepalive = value;
    if (property == MQTT_PROP_MAXIMUM_QOS) welcome.confirms = value != 0;
    if (property == MQTT_PROP_RETAIN_AVAILABLE) welcome.retains = value != 0;
  });
  return welcome;
}

Message read_message(std::uint32_t flags, ByteView body) {
  const ByteView topic = take_text(body);
  Message message{
      .topic = {topic.begin(), topic.end()}, .resent = (flags & 8U) != 0, .is_retained = (flags & 1U) != 0};
  const std::uint32_t qos = flags >> 1U & 3U;
  if (qos > 1) throw DecodeError("a message is above QoS 1, which is all that was asked for");
  if (qos == 1) message.packet = static_cast<std::uint16_t>(take_number<2>(body));
  if (qos == 1 && message.packet == 0) throw DecodeError("a message has the packet identifier 0");
  take_properties(body, [&](std::uint32_t property, std::uint32_t value) {
    if (property == MQTT_PROP_MESSAGE_EXPIRY_INTERVAL) message.expiry = std::chrono::seconds{value};
  });
  message.payload = copy_of(body);
  return message;
}

Answer read_answer(std::uint32_t kind, ByteView body) {
  const auto packet = static_cast<std::uint16_t>(take_number<2>(body));
  if (kind == CMD_PUBACK) return {packet, take_reason(body)};
  take(body, take_variable(body));
  if (body.empty()) throw DecodeError("an answer gives no reason");
  const auto [least, most] = std::ranges::minmax(body);
  return {packet, Reason{most} >= Reason::failed ? Reason{most} : Reason{least}};
}

template <std::size_t Size>
void put_number(Bytes& out, std::uint32_t number) {
  for (std::size_t left = Size; left-- > 0;) out.push_back(static_cast<std::uint8_t>(number >> (8 * left)));
}

void put_variable(Bytes& out, std::size_t number) {
  for (; number >= 0x80; number >>= 7U) out.push_back(static_cast<std::uint8_t>(number | 0x80U));
  out.push_back(static_cast<std::uint8_t>(number));
}

void put_text(Bytes& out, std::string_view text) {
  if (text.size() > most_text_bytes) throw Error("MQTT carries no topic or name of {} bytes", text.size());
  put_number<2>(out, text.size());
  out.insert(out.end(), text.begin(), text.end());
}

void put_sized(Bytes& out, ByteView bytes) {
  put_variable(out, bytes.size());
  append(out, bytes);
}

Bytes packet_of(std::uint32_t head, ByteView body) {
  Bytes packet;
  put_number<1>(packet, head);
  put_sized(packet, body);
  return packet;
}

}  // namespace

std::optional<Packet> take_packet(ByteView& in) {
  if (in.empty()) return std::nullopt;
  ByteView rest = in;
  const std::uint32_t head = take_number<1>(rest);
  const std::optional<std::uint32_t> size = try_variable(rest);
  if (!size || *size > rest.size()) return std::nullopt;
  ByteView body = take(rest, *size);
  in = rest;
  switch (const std::uint32_t kind = head & 0xF0U) {
    case CMD_CONNACK:
      return read_welcome(body);
    case CMD_PUBLISH:
      return read_message(head, body);
    case CMD_PUBACK:
    case CMD_SUBACK:
    case CMD_UNSUBACK:
      return read_answer(kind, body);
    case CMD_PINGRESP:
      return Pong{};
    case CMD_DISCONNECT:
      return Farewell{take_reason(body)};
    default:
      throw DecodeError("nothing asked for a packet of kind " + std::to_string(kind >> 4U));
  }
}

Bytes connect_packet(const Greeting& greeting) {
  constexpr std::uint32_t has_username = 0x80;
  constexpr std::uint32_t has_password = 0x40;
  constexpr std::uint32_t starts_clean = 0x02;
  Bytes body;
  put_text(body, PROTOCOL_NAME);
  put_number<1>(body, PROTOCOL_VERSION_v5);
  put_number<1>(body, (greeting.username ? has_username : 0) | (greeting.password ? has_password : 0) |
                          (greeting.session.resumes ? 0 : starts_clean));
  put_number<2>(body, greeting.keepalive);
  Bytes properties;
  if (greeting.session.expiry > 0) {
    put_variable(properties, MQTT_PROP_SESSION_EXPIRY_INTERVAL);
    put_number<4>(properties, greeting.session.expiry);
  }
  if (greeting.session.window > 0) {
    put_variable(properties, MQTT_PROP_RECEIVE_MAXIMUM);
    put_number<2>(properties, greeting.session.window);
  }
  put_sized(body, properties);
  put_text(body, greeting.client_id);
  if (greeting.username) put_text(body, *greeting.username);
  if (greeting.password) put_text(body, *greeting.password);
  return packet_of(CMD_CONNECT, body);
}

std::optional<Bytes> publish_packet(const Publication& publication, std::uint16_t packet) {
  Bytes properties;
  for (const auto& [name, value] : publication.properties) {
    put_variable(properties, MQTT_PROP_USER_PROPERTY);
    put_text(properties, name);
    put_text(properties, value);
  }
  if (publication.expiry) {
    put_variable(properties, MQTT_PROP_MESSAGE_EXPIRY_INTERVAL);
    put_number<4>(properties, std::clamp<std::int64_t>(publication.expiry->count(), 1, never_expires));
  }
  Bytes body;
  put_text(body, publication.topic);
  if (publication.confirmed) put_number<2>(body, packet);
  put_sized(body, properties);
  body.insert(body.end(), publication.payload.begin(), publication.payload.end());
  if (body.size() > most_variable_number) return std::nullopt;
  return packet_of(CMD_PUBLISH | (publication.confirmed ? 2U : 0U) | (publication.is_retained ? 1U : 0U),
                   body);
}

Bytes acknowledge_packet(std::uint16_t packet) {
  Bytes body;
  put_number<2>(body, packet);
  return packet_of(CMD_PUBACK, body);
}

Bytes subscribe_packet(std::uint16_t packet, std::span<const std::string> filters, bool takes_retained) {
  Bytes body;
  put_number<2>(body, packet);
  put_sized(body, {});
  for (const std::string& filter : filters) {
    put_text(body, filter);
    put_number<1>(body,
                  1U | (takes_retained ? MQTT_SUB_OPT_SEND_RETAIN_ALWAYS : MQTT_SUB_OPT_SEND_RETAIN_NEVER));
  }
  return packet_of(CMD_SUBSCRIBE | 2U, body);
}

Bytes unsubscribe_packet(std::uint16_t packet, const std::string& filter) {
  Bytes body;
  put_number<2>(body, packet);
  put_sized(body, {});
  put_text(body, filter);
  return packet_of(CMD_UNSUBSCRIBE | 2U, body);
}

Bytes ping_packet() { return packet_of(CMD_PINGREQ, {}); }

}  // namespace tw::mqtt
