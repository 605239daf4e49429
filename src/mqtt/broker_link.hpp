#pragma once

// libmosquitto 2.0 has no call to acknowledge a message: it makes the PUBACK before it shows the message. But
// once it is told that threads are in use, it only queues its packets, and writes them when asked to. So this
// class drives it by hand, and gives its owner the last word before each write.

#include <mosquitto.h>

#include <exception>
#include <functional>
#include <memory>
#include <stop_token>
#include <unordered_map>
#include <vector>

#include "base/error.hpp"
#include "mqtt/pinger.hpp"
#include "mqtt/settings.hpp"
#include "tagwarden/bytes.hpp"

namespace tw::mqtt {

/// The connection broke or could not be made. A new one may do better, unlike after any other Error.
struct BrokerLost : Error {
  using Error::Error;
};

/// One MQTT 5 connection, for one thread. It never reconnects, so the library never sends anything twice.
class BrokerLink {
 public:
  struct Handlers {
    std::function<void(const char* topic, ByteView payload)> message;
    /// It may block. When it returns, every message shown so far is acknowledged.
    std::function<void()> before_write;
  };

  struct Publication {
    std::string topic;
    std::string payload;
    std::vector<std::pair<const char*, std::string>> properties;
    bool confirmed = false;  // QoS 1, and not 0.
    std::optional<std::chrono::seconds> expiry;
  };

  /// Waits for the broker's answer. With a message handler, the broker is asked to keep the session for good.
  BrokerLink(const BrokerSettings& broker, const std::string& client_id, Handlers handlers = {});
  BrokerLink(const BrokerLink&) = delete;
  BrokerLink& operator=(const BrokerLink&) = delete;
  ~BrokerLink() = default;

  [[nodiscard]] bool resumed_session() const { return resumed_; }

  /// How long the broker keeps the session without a connection, if it will not do so for good.
  [[nodiscard]] std::optional<std::chrono::seconds> session_limit() const { return session_limit_; }

  /// At QoS 1, without retained messages. Waits for the broker's answer. A message that several of the
  /// session's subscriptions match is shown once.
  void subscribe(const std::string& filter);
  /// It leaves with the next exchange. Returns its number, or nothing if it is over the broker's stated
  /// limit.
  std::optional<int> publish(const Publication& publication);
  /// The publications that have been settled since the last call, and whether each was refused for its size.
  /// It may be called after a BrokerLost.
  std::unordered_map<int, bool> take_answers() { return std::exchange(answers_, {}); }
  /// Whether every publication has been written, and confirmed if it asked for that.
  [[nodiscard]] bool settled() const;

  /// Writes what is queued. If nothing is, or the socket is full, it first waits up to `wait` for the broker.
  void exchange(Duration wait);
  /// Hangs up so that the broker gets every acknowledgement.
  void leave();

 private:
  void set_callbacks();
  void take_terms(const mosquitto_property* terms);
  bool is_second_copy(const char* topic, const mosquitto_property* properties);
  void secure(const BrokerSettings& broker);
  void await(const bool& answered, const char* what);
  void read_burst();
  void write();
  /// Runs a callback's work, whose exception must not pass through C.
  template <class Work>
  static void called(void* link, Work work);
  /// Runs a handler, which may wait for as long as the federation is out.
  template <class Work>
  void patiently(Work work);
  void check(int code);

  std::unique_ptr<mosquitto, decltype(&mosquitto_destroy)> client_{nullptr, mosquitto_destroy};
  Handlers handlers_;
  std::optional<Pinger> pinger_;  // For a link with a message handler, once it is connected.
  bool half_written_ = false;
  std::exception_ptr failure_;
  std::string logged_error_;
  bool connected_ = false;
  bool resumed_ = false;
  bool subscribed_ = false;
  bool numbers_subscriptions_ = true;
  std::optional<std::chrono::seconds> session_limit_;
  Duration keepalive_;
  std::unordered_map<std::string, std::uint32_t> subscription_of_;  // By topic.
  std::string filter_;
  std::uint32_t most_packet_bytes_ = 268'435'455;  // MQTT's own limit.
  std::unordered_map<int, bool> answers_;
  std::size_t unsettled_ = 0;
  std::size_t callbacks_ = 0;
  std::size_t burst_bytes_ = 0;
  bool more_to_read_ = false;
};

}  // namespace tw::mqtt
