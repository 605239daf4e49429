#pragma once

// Reads the broker's messages on a thread of its own, since the federation may keep their owner waiting.
//
// MQTT confirms no acknowledgement, and Mosquitto puts a message that it sends at once on its disk only with
// the next change. So whenever anything has passed, this makes a change: it ends a subscription that does not
// exist. Mosquitto saves between its answer to that and its answer to a ping. Any broker has by then read
// the acknowledgements before it.

#include <condition_variable>
#include <mutex>
#include <thread>

#include "mqtt/leg.hpp"

namespace tw::mqtt {

/// Its calls throw what the link has thrown.
class Inbox {
 public:
  /// The link is its own until it is closed.
  Inbox(BrokerLink& link, std::string unused_filter, Counts& counts);

  /// Waits up to `patience` for a whole round, and then for the broker to store what has come.
  void gather(Duration patience, const std::stop_token& stop);
  /// Waits up to `wait` for the broker to have read all acknowledgements.
  bool settled(Duration wait);
  /// The messages that the broker has stored, for which it waits up to `wait`.
  std::deque<Message> take(Duration wait);
  /// Shows those that wait, stored or not, in their order. It does not throw.
  void visit(const std::function<void(Message&)>& visitor);
  void throw_if_failed();
  void acknowledge(const std::vector<Message>& round);
  void publish(Publication publication);
  /// One at a time: `take_answer` gives the broker's, once that has come.
  void subscribe(std::string filter);
  std::optional<Reason> take_answer();
  /// Whether any message at QoS 1 waits, stored or not, or has gone unread.
  bool holds_unacknowledged();
  /// Whether only a new connection can bring more.
  bool is_spent();

  struct Rest {
    std::deque<Message> messages;
    std::size_t stored = 0;  // The first of them.
  };
  /// Reads on for up to `wait`, until the link fails. Returns what was never taken.
  Rest close(Duration wait = {});

 private:
  enum class Phase : std::uint8_t { idle, subscribing, changing, saving };

  /// Counts since the connection began.
  struct Tally {
    std::uint64_t received = 0;
    std::uint64_t rounds = 0;  // That were acknowledged.
    friend bool operator==(Tally, Tally) = default;
  };

  void serve(const std::stop_token& stop);
  void collect();
  void advance();
  template <class Done>
  bool wait_for(std::unique_lock<std::mutex>& lock, Duration wait, Done done);

  BrokerLink& link_;
  const std::string unused_filter_;
  Counts& counts_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Message> messages_;
  std::vector<std::pair<std::uint16_t, std::size_t>> to_acknowledge_;
  std::optional<Publication> to_publish_;
  std::optional<std::string> to_subscribe_;
  std::optional<Reason> answer_;
  std::uint64_t taken_ = 0;
  Tally present_;
  Tally storing_;
  Tally stored_;
  Phase phase_ = Phase::idle;
  bool overflowed_ = false;
  std::exception_ptr failure_;
  std::jthread thread_;
};

}  // namespace tw::mqtt
