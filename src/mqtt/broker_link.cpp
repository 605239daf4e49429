#include "mqtt/broker_link.hpp"

#include <mqtt_protocol.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <xxhash.h>

#include <array>
#include <bit>
#include <cstring>

namespace tw::mqtt {
namespace {

using namespace std::chrono_literals;

/// Unacknowledged messages that the broker may send. They share one commit.
constexpr int receive_window = 1024;
constexpr std::size_t most_burst_bytes = std::size_t{16} << 20U;
constexpr Duration answer_timeout = 10s;
constexpr Duration time_to_leave = 2s;
constexpr std::uint32_t never_expires = 0xFFFF'FFFF;
constexpr std::uint32_t most_subscription_id = 268'435'455;
constexpr std::size_t most_topics = std::size_t{1} << 20U;

struct Properties {
  Properties() = default;
  Properties(const Properties&) = delete;
  Properties& operator=(const Properties&) = delete;
  ~Properties() { mosquitto_property_free_all(&list); }

  mosquitto_property* list = nullptr;
};

void require(int code, std::string_view what) {
  if (code != MOSQ_ERR_SUCCESS) throw Error("cannot {}: {}", what, mosquitto_strerror(code));
}

const char* or_null(const std::string& text) { return text.empty() ? nullptr : text.c_str(); }

bool is_passing(int reason) {
  return reason == MQTT_RC_SERVER_UNAVAILABLE || reason == MQTT_RC_SERVER_BUSY ||
         reason == MQTT_RC_QUOTA_EXCEEDED || reason == MQTT_RC_CONNECTION_RATE_EXCEEDED;
}

void expect_accepted(int reason, std::string_view what) {
  if (reason < MQTT_RC_UNSPECIFIED) return;
  if (is_passing(reason)) throw BrokerLost("it put off {}: {}", what, mosquitto_reason_string(reason));
  throw Error("the broker refused {}: {}", what, mosquitto_reason_string(reason));
}

/// The broker hangs up on a packet that is even one byte over its limit.
std::size_t packet_bytes(const BrokerLink::Publication& publication) {
  const auto with_length = [](std::size_t bytes) { return bytes + (std::bit_width(bytes | 1U) + 6) / 7; };
  std::size_t properties = publication.expiry ? 5 : 0;
  for (const auto& [name, value] : publication.properties) properties += 5 + std::strlen(name) + value.size();
  return 1 + with_length(2 + publication.topic.size() + (publication.confirmed ? 2 : 0) +
                         with_length(properties) + publication.payload.size());
}

}  // namespace

template <class Work>
void BrokerLink::called(void* link, Work work) {
  auto& self = *static_cast<BrokerLink*>(link);
  ++self.callbacks_;
  try {
    if (!self.failure_) work(self);
  } catch (...) {
    self.failure_ = std::current_exception();
  }
}

template <class Work>
void BrokerLink::patiently(Work work) {
  if (!pinger_ || half_written_) return work();
  pinger_->during(work);
}

BrokerLink::BrokerLink(const BrokerSettings& broker, const std::string& client_id, Handlers handlers)
    : handlers_(std::move(handlers)), keepalive_(broker.keepalive) {
  static const int started = mosquitto_lib_init();
  require(started, "start libmosquitto");
  const bool keeps_session = handlers_.message != nullptr;
  client_.reset(mosquitto_new(client_id.c_str(), !keeps_session, this));
  if (!client_) throw Error("cannot make an MQTT client: {}", std::strerror(errno));
  mosquitto_threaded_set(client_.get(), true);
  mosquitto_int_option(client_.get(), MOSQ_OPT_PROTOCOL_VERSION, MQTT_PROTOCOL_V5);
  mosquitto_int_option(client_.get(), MOSQ_OPT_RECEIVE_MAXIMUM, receive_window);
  mosquitto_int_option(client_.get(), MOSQ_OPT_TCP_NODELAY, 1);
  set_callbacks();
  secure(broker);

  Properties properties;
  if (keeps_session)
    mosquitto_property_add_int32(&properties.list, MQTT_PROP_SESSION_EXPIRY_INTERVAL, never_expires);
  check(mosquitto_connect_bind_v5(client_.get(), broker.host.c_str(), broker.port,
                                  static_cast<int>(broker.keepalive / 1s), nullptr, properties.list));
  await(connected_, "the connection");
}

void BrokerLink::secure(const BrokerSettings& broker) {
  if (broker.username) {
    require(mosquitto_username_pw_set(client_.get(), broker.username->c_str(),
                                      broker.password ? broker.password->c_str() : nullptr),
            "use the username");
  }
  if (!broker.tls) return;
  if (broker.ca_file.empty())
    return require(mosquitto_int_option(client_.get(), MOSQ_OPT_TLS_USE_OS_CERTS, 1),
                   "use the system's authorities");
  const auto no_passphrase = [](char*, int, int, void*) { return 0; };
  require(mosquitto_tls_set(client_.get(), broker.ca_file.c_str(), nullptr, or_null(broker.certificate_file),
                            or_null(broker.key_file), no_passphrase),
          "read the TLS files");
}

void BrokerLink::set_callbacks() {
  using Given = const mosquitto_property*;
  mosquitto_log_callback_set(client_.get(), [](mosquitto*, void* link, int level, const char* text) {
    std::string& first = static_cast<BrokerLink*>(link)->logged_error_;
    if (level == MOSQ_LOG_ERR && first.empty()) first = text;
  });
  mosquitto_connect_v5_callback_set(client_.get(),
                                    [](mosquitto*, void* link, int reason, int flags, Given terms) {
                                      called(link, [&](BrokerLink& self) {
                                        expect_accepted(reason, "the connection");
                                        self.connected_ = true;
                                        self.resumed_ = (flags & 1) != 0;
                                        self.take_terms(terms);
                                      });
                                    });
  mosquitto_subscribe_callback_set(
      client_.get(), [](mosquitto*, void* link, int, int count, const int* granted) {
        called(link, [&](BrokerLink& self) {
          const int answer = count == 1 ? *granted : MQTT_RC_UNSPECIFIED;
          expect_accepted(answer, "the subscription to " + self.filter_);
          if (answer == 0)
            throw Error("the broker offers {} only at QoS 0, which may lose messages", self.filter_);
          self.subscribed_ = true;
        });
      });
  mosquitto_publish_v5_callback_set(client_.get(), [](mosquitto*, void* link, int number, int reason, Given) {
    called(link, [&](BrokerLink& self) {
      const bool too_large = reason == MQTT_RC_PACKET_TOO_LARGE;
      if (!too_large) expect_accepted(reason, "a message");
      self.answers_[number] = too_large;
      --self.unsettled_;
    });
  });
  mosquitto_message_v5_callback_set(
      client_.get(), [](mosquitto*, void* link, const mosquitto_message* message, Given properties) {
        called(link, [&](BrokerLink& self) {
          const ByteView payload{static_cast<const std::uint8_t*>(message->payload),
                                 static_cast<std::size_t>(message->payloadlen)};
          self.burst_bytes_ += payload.size();
          const char* topic = message->topic == nullptr ? "" : message->topic;
          if (self.handlers_.message && !self.is_second_copy(topic, properties))
            self.patiently([&] { self.handlers_.message(topic, payload); });
        });
      });
}

void BrokerLink::take_terms(const mosquitto_property* terms) {
  std::uint32_t expiry = never_expires;
  mosquitto_property_read_int32(terms, MQTT_PROP_SESSION_EXPIRY_INTERVAL, &expiry, false);
  if (expiry != never_expires) session_limit_ = std::chrono::seconds{expiry};
  mosquitto_property_read_int32(terms, MQTT_PROP_MAXIMUM_PACKET_SIZE, &most_packet_bytes_, false);
  std::uint16_t keepalive = 0;
  mosquitto_property_read_int16(terms, MQTT_PROP_SERVER_KEEP_ALIVE, &keepalive, false);
  if (keepalive > 0) keepalive_ = keepalive * 1s;
  if (handlers_.message) pinger_.emplace(client_.get(), keepalive_ / 4);
  std::uint8_t available = 1;
  mosquitto_property_read_byte(terms, MQTT_PROP_SUBSCRIPTION_ID_AVAILABLE, &available, false);
  numbers_subscriptions_ = available != 0;
}

/// A broker may send a copy for each subscription that matches (MQTT 5, 3.3.4), and the session keeps those
/// of earlier files too. None is ever removed, so the one that brings a topic's first message brings all the
/// rest.
bool BrokerLink::is_second_copy(const char* topic, const mosquitto_property* properties) {
  std::uint32_t id = 0;
  const auto read_id = [&](const mosquitto_property* from, bool skip_it) {
    return mosquitto_property_read_varint(from, MQTT_PROP_SUBSCRIPTION_IDENTIFIER, &id, skip_it);
  };
  const mosquitto_property* found = read_id(properties, false);
  if (found == nullptr) return false;
  if (subscription_of_.size() > most_topics && !subscription_of_.contains(topic)) subscription_of_.clear();
  const std::uint32_t chosen = subscription_of_.try_emplace(topic, id).first->second;
  while (found != nullptr && id != chosen) found = read_id(found, true);
  return found == nullptr;
}

void BrokerLink::check(int code) {
  if (failure_) std::rethrow_exception(failure_);
  if (code == MOSQ_ERR_SUCCESS) return;
  const std::string cause = logged_error_.empty() ? mosquitto_strerror(code) : logged_error_;
  // A proxy whose broker is away hangs up in the handshake, and a broker that dies does so after it.
  const bool cut_off = connected_ || cause.find("unexpected eof") != std::string::npos;
  if (code == MOSQ_ERR_TLS && !logged_error_.empty() && !cut_off)
    throw Error("TLS with the broker failed: {}", cause);
  throw BrokerLost("{}", cause);
}

void BrokerLink::await(const bool& answered, const char* what) {
  const auto deadline = std::chrono::steady_clock::now() + answer_timeout;
  while (true) {
    exchange(100ms);
    if (answered) return;
    if (std::chrono::steady_clock::now() > deadline) throw BrokerLost("it did not answer {}", what);
  }
}

void BrokerLink::subscribe(const std::string& filter) {
  subscribed_ = false;
  filter_ = filter;
  Properties properties;
  if (numbers_subscriptions_) {
    mosquitto_property_add_varint(&properties.list, MQTT_PROP_SUBSCRIPTION_IDENTIFIER,
                                  1 + XXH3_64bits(filter.data(), filter.size()) % most_subscription_id);
  }
  check(mosquitto_subscribe_v5(client_.get(), nullptr, filter.c_str(), 1, MQTT_SUB_OPT_SEND_RETAIN_NEVER,
                               properties.list));
  await(subscribed_, "a subscription");
}

std::optional<int> BrokerLink::publish(const Publication& publication) {
  if (packet_bytes(publication) > most_packet_bytes_) return std::nullopt;
  Properties properties;
  for (const auto& [name, value] : publication.properties)
    mosquitto_property_add_string_pair(&properties.list, MQTT_PROP_USER_PROPERTY, name, value.c_str());
  if (publication.expiry) {
    const auto seconds = std::clamp<std::int64_t>(publication.expiry->count(), 1, never_expires);
    mosquitto_property_add_int32(&properties.list, MQTT_PROP_MESSAGE_EXPIRY_INTERVAL, seconds);
  }
  int number = 0;
  const int code = mosquitto_publish_v5(
      client_.get(), &number, publication.topic.c_str(), static_cast<int>(publication.payload.size()),
      publication.payload.data(), publication.confirmed ? 1 : 0, false, properties.list);
  if (code != MOSQ_ERR_SUCCESS) require(code, "publish to " + publication.topic);
  ++unsettled_;
  return number;
}

bool BrokerLink::settled() const { return unsettled_ == 0; }

void BrokerLink::exchange(Duration wait) {
  const bool writes = mosquitto_want_write(client_.get());
  pollfd socket{.fd = mosquitto_socket(client_.get()),
                .events = static_cast<short>(POLLIN | (writes ? POLLOUT : 0))};
  if (!more_to_read_) ::poll(&socket, 1, static_cast<int>(wait / 1ms));
  read_burst();
  if (handlers_.before_write) patiently(std::ref(handlers_.before_write));
  write();
  check(mosquitto_loop_misc(client_.get()));
  if (mosquitto_socket(client_.get()) < 0) throw BrokerLost("it fell silent");
}

/// Closing a socket with unread bytes resets the connection, and the broker then drops what it has not read.
void BrokerLink::leave() {
  const auto deadline = std::chrono::steady_clock::now() + time_to_leave;
  const auto is_ready = [&](short event) {
    pollfd socket{.fd = mosquitto_socket(client_.get()), .events = event};
    const auto left = deadline - std::chrono::steady_clock::now();
    return left > 0s && ::poll(&socket, 1, static_cast<int>(left / 1ms)) > 0;
  };
  while (mosquitto_want_write(client_.get()) && is_ready(POLLOUT)) write();
  const int socket = mosquitto_socket(client_.get());
  ::shutdown(socket, SHUT_WR);
  std::array<char, 16'384> unacknowledged{};
  while (is_ready(POLLIN) && ::recv(socket, unacknowledged.data(), unacknowledged.size(), 0) > 0) continue;
}

/// The library may read as little as one packet in a call, and does not say when there is none.
void BrokerLink::read_burst() {
  burst_bytes_ = 0;
  const std::size_t most_callbacks = callbacks_ + receive_window;
  do {
    const std::size_t before = callbacks_;
    check(mosquitto_loop_read(client_.get(), 1));
    more_to_read_ = callbacks_ != before;
  } while (more_to_read_ && callbacks_ < most_callbacks && burst_bytes_ < most_burst_bytes);
}

void BrokerLink::write() {
  if (!mosquitto_want_write(client_.get())) return;
  // The library makes a call for each packet, and each would otherwise be a segment that wakes the broker.
  const auto cork = [&](int on) {
    ::setsockopt(mosquitto_socket(client_.get()), IPPROTO_TCP, TCP_CORK, &on, sizeof on);
  };
  cork(1);
  check(mosquitto_loop_write(client_.get(), 1));
  cork(0);
  half_written_ = mosquitto_want_write(client_.get());
}

}  // namespace tw::mqtt
