#pragma once

// The packets of MQTT 5 that the bridge uses. No library of Debian's lets its caller hold an acknowledgement
// back and go on talking, or shows whether a message is a resend.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "tagwarden/bytes.hpp"
#include "tagwarden/time.hpp"

namespace tw::mqtt {

inline constexpr std::uint32_t never_expires = 0xFFFF'FFFF;
inline constexpr std::uint32_t most_variable_number = 268'435'455;

/// How a broker answers. From `failed` on, it is a refusal.
enum class Reason : std::uint8_t {
  granted_at_most_once = 0x00,
  no_subscription = 0x11,
  failed = 0x80,
  not_authorized = 0x87,
  unavailable = 0x88,
  busy = 0x89,
  too_large = 0x95,
  over_quota = 0x97,
  over_rate = 0x9F,
};

struct Welcome {
  Reason reason{};
  bool resumed = false;
  std::uint32_t session_expiry = never_expires;
  std::uint32_t most_packet_bytes = most_variable_number;
  std::uint32_t window = 65'535;
  std::uint32_t keepalive = 0;  // Seconds. Zero: as asked.
  bool confirms = true;         // It takes QoS 1.
  bool retains = true;
};

struct Message {
  std::string topic;
  Bytes payload;
  std::uint16_t packet = 0;  // Zero at QoS 0.
  bool resent = false;
  std::optional<Duration> expiry;  // What is left of it. BrokerLink makes it a boot time.
  bool waited_unread = false;      // It came at some time during a pause of the bridge.
  bool is_stray = false;           // An earlier connection brought it.
  bool went_ahead = false;         // It has been dealt with before its round.
  bool is_retained = false;        // It comes because of a subscription, and not as news.
  Duration came_at{};              // A boot time, at the earliest.
};

/// To a publication, a subscription or the end of one. For several filters it has the worst reason.
struct Answer {
  std::uint16_t packet = 0;
  Reason reason{};
};

struct Pong {};

struct Farewell {
  Reason reason{};
};

using Packet = std::variant<Welcome, Message, Answer, Pong, Farewell>;

/// Takes nothing unless a whole packet is there. Throws DecodeError.
std::optional<Packet> take_packet(ByteView& in);

struct Session {
  bool resumes = false;
  std::uint32_t expiry = 0;  // Seconds from the end of the connection.
  std::uint16_t window = 0;  // Unacknowledged messages that it takes. Zero: unsaid.
  bool takes_retained = false;
};

struct Greeting {
  std::string client_id;
  std::optional<std::string> username;
  std::optional<std::string> password;
  std::uint16_t keepalive = 0;
  Session session;
};

struct Publication {
  std::string topic;
  std::string payload;
  std::vector<std::pair<const char*, std::string>> properties;
  bool confirmed = false;  // QoS 1, and not 0.
  std::optional<std::chrono::seconds> expiry;
  bool is_retained = false;
};

Bytes connect_packet(const Greeting& greeting);
/// Nothing if it is more than MQTT can carry.
std::optional<Bytes> publish_packet(const Publication& publication, std::uint16_t packet);
Bytes acknowledge_packet(std::uint16_t packet);
/// At QoS 1.
Bytes subscribe_packet(std::uint16_t packet, std::span<const std::string> filters, bool takes_retained);
Bytes unsubscribe_packet(std::uint16_t packet, const std::string& filter);
Bytes ping_packet();

}  // namespace tw::mqtt
