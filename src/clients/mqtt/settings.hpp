#pragma once

// The bridge's file. docs/mqtt.md describes it.

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tagwarden/time.hpp"

namespace tw::mqtt {

/// In a topic, it stands for a member's key, or else its index.
inline constexpr std::string_view index_mark = "{}";

/// As a route's id or sequence, it stands for all of the payload.
inline constexpr std::string_view whole_payload = ".";

enum class Format : std::uint8_t { json, envelope, raw, encoded };

struct BrokerSettings {
  std::string host;
  int port = 0;
  std::string client_id;
  bool tls = false;
  std::string ca_file;  // Empty: the system's authorities.
  std::string certificate_file;
  std::string key_file;
  std::optional<std::string> username;
  std::optional<std::string> password;  // As it was at the start.
  std::filesystem::path password_file;
  Duration keepalive = std::chrono::seconds{60};
  std::filesystem::path oversized_folder;
  bool keeps_list = true;  // Of the bridge's queues.
};

struct InRoute {
  std::string topic;
  std::string port;
  Format format = Format::json;
  std::string id;  // The field that makes each of a device's messages differ, if any.
  bool at_least_once = false;
  bool takes_retained = false;
  std::string sequence;  // The field that goes up by one with each message on a topic, if any.
};

/// Either commands from `port`, with a deadline, or the events of a durable subscriber.
struct OutRoute {
  std::string topic;
  std::string port;
  Duration deadline = forever;
  std::string durable;
  Format format = Format::json;
  bool names_enums = false;
  bool has_nulls = true;
};

struct Settings {
  BrokerSettings broker;
  std::vector<InRoute> in;
  std::vector<OutRoute> out;
};

/// Throws an Error that lists every problem. Paths count from `file`.
Settings parse_settings(std::string_view text, const std::filesystem::path& file);
Settings read_settings(const std::filesystem::path& file);

/// `topic`, with the key or index of a port such as "meter[7]" in place of the mark. Throws Error if it has
/// none.
std::string topic_for(std::string topic, const std::string& port);

/// It may have been rotated. If its file can no longer be read, this is the first one.
std::optional<std::string> current_password(const BrokerSettings& broker);

}  // namespace tw::mqtt
