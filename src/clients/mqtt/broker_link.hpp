#pragma once

#include <deque>
#include <map>
#include <set>
#include <unordered_map>

#include "mqtt/broker_socket.hpp"
#include "mqtt/packets.hpp"

namespace tw::mqtt {

/// Throws BrokerRefusal, or only BrokerLost if the broker says that it will pass.
void expect_accepted(Reason reason, std::string_view what);
/// Why that answer to a subscription will not do, if so.
std::optional<std::string> refusal_of(const std::string& filter, Reason answer);

/// One MQTT 5 connection. It never reconnects, and acknowledges nothing unasked. Only `wake` is for another
/// thread.
class BrokerLink {
 public:
  /// Waits for the broker's answer. After a `stop` it soon gives up on a silent broker.
  BrokerLink(const BrokerSettings& broker, const std::string& client_id, Session session = {},
             std::stop_token stop = {});

  [[nodiscard]] bool resumed_session() const { return terms_.resumed; }
  /// How long the broker keeps the session without a connection, if it will not do so for good.
  [[nodiscard]] std::optional<std::chrono::seconds> session_limit() const;
  /// Throws BrokerRefusal unless the broker takes messages at QoS 1.
  void require_confirmations() const;

  [[nodiscard]] bool has_had_resend() const { return has_had_resend_; }

  // These wait for the broker's answer.
  Reason subscribe(const std::string& filter);
  /// Returns those that it did not get, each with the cause.
  std::map<std::string, std::string> subscribe_all(std::span<const std::string> filters);
  Reason unsubscribe(const std::string& filter);

  // These leave with the next exchange.
  void subscribe_later(std::span<const std::string> filters);
  void unsubscribe_later(const std::string& filter);
  /// Waits for any that is under way. Returns its number, and is answered once `pongs` has reached that.
  std::uint64_t ping();
  [[nodiscard]] std::uint64_t pongs() const { return pongs_; }
  /// Whether the broker has answered the last of those calls.
  [[nodiscard]] bool answered() const { return request_ == 0 && pongs_ >= awaited_pong_; }
  /// Its answer to the last subscription, or the end of one.
  [[nodiscard]] Reason verdict() const { return verdict_; }
  /// Each message is given back once, in order. Only those at QoS 1 have a packet.
  void acknowledge(std::uint16_t packet, std::size_t held);
  /// Returns its number, or nothing if it is over the broker's stated limit.
  std::optional<int> publish(const Publication& publication);

  /// The publications that have been settled since the last call, and whether each was refused for its size.
  /// It may be called after a BrokerLost.
  std::unordered_map<int, bool> take_answers() { return std::exchange(answers_, {}); }
  /// From now on, a publication that the broker's rules deny is settled, and no longer thrown.
  void expect_denials() { expects_denials_ = true; }
  /// Those since the last call. They are not among the answers.
  std::set<int> take_denials() { return std::exchange(denials_, {}); }
  /// Whether every publication has been written, and confirmed if it asked for that.
  [[nodiscard]] bool settled() const;

  std::vector<Message> take_messages() { return std::exchange(messages_, {}); }
  /// The memory that a message counts for.
  static std::size_t held_by(const Message& message);
  /// Too much was waiting, so all later messages go unread and unacknowledged. A new connection gets them.
  [[nodiscard]] bool overflowed() const { return overflowed_; }
  /// Of those, the ones at QoS 0 since the last call, which are lost.
  std::uint64_t take_lost() { return std::exchange(lost_, 0); }

  /// Writes what is queued, and waits up to `wait` for anything to happen.
  void exchange(Duration wait);
  void wake() { socket_.wake(); }

 private:
  std::uint16_t next_packet();
  void ping_if_due();
  template <class Done>
  void await(const char* what, Done done);
  void read(ByteView bytes);
  void take(Message message);
  void take(Answer answer);

  BrokerSocket socket_;
  std::stop_token stop_;
  Duration keepalive_;
  bool takes_retained_;
  Welcome terms_;
  bool welcomed_ = false;
  Bytes unread_;
  Duration heard_at_;
  Duration pinged_at_;
  Duration awake_at_;
  Duration asked_at_{};
  Duration pause_ended_{};
  bool has_had_resend_ = false;
  Duration expecting_since_{};
  std::uint64_t pings_ = 0;
  std::uint64_t pongs_ = 0;
  std::uint64_t awaited_pong_ = 0;
  std::uint16_t last_packet_ = 0;
  std::uint16_t request_ = 0;  // The subscription, or the end of one, that has no answer yet.
  Reason verdict_{};
  std::vector<Message> messages_;
  std::size_t held_ = 0;
  bool overflowed_ = false;
  std::uint64_t lost_ = 0;
  std::unordered_map<std::uint16_t, std::string> topics_;  // Of the publications that await an answer.
  std::deque<std::pair<std::uint16_t, Bytes>> beyond_window_;
  std::set<std::uint16_t> unconfirmed_;
  std::vector<std::uint16_t> unwritten_;  // At QoS 0.
  std::unordered_map<int, bool> answers_;
  bool expects_denials_ = false;
  std::set<int> denials_;
};

}  // namespace tw::mqtt
