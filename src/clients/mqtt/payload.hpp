#pragma once

// Between a port's encoded values and MQTT payloads. All of these throw Error.

#include <functional>
#include <optional>

#include "module/json.hpp"
#include "mqtt/settings.hpp"
#include "tagwarden/client_subscription.hpp"

namespace tw::mqtt {

struct Reading {
  std::optional<Bytes> value;
  std::optional<Tag> tag;
  std::optional<Tag> progress;
  std::optional<std::uint64_t> number;  // Of a value, in its route's sequence.
};

/// Refuses a format that cannot carry the port's type.
void check_format(Format format, const Schema& schema, const std::string& port);

/// Hears the name of each field that is passed over. Devices send more than a federation needs.
using UnknownField = std::function<void(const std::string&)>;

Reading read_payload(
    const InRoute& route, const Schema& schema, ByteView payload,
    const UnknownField& unknown = [](const std::string&) {}, Enumerators* names = nullptr,
    Enumerators::Clock::time_point came_by = {});

/// `expires` is a command's deadline, since 1970.
std::string write_payload(Format format, const Received& message,
                          std::optional<std::chrono::milliseconds> expires, module::JsonStyle style = {});

}  // namespace tw::mqtt
