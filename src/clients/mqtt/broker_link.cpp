#include "mqtt/broker_link.hpp"

#include <mosquitto.h>

#include "base/overloaded.hpp"
#include "tagwarden/client_age.hpp"
#include "tagwarden/codec.hpp"

namespace tw::mqtt {
namespace {

using namespace std::chrono_literals;

/// Mosquitto 2.0 keeps to no window once it has had an acknowledgement, and its answers stand behind all that
/// it has sent. So the link must go on reading, whatever it holds.
constexpr std::size_t most_held = std::size_t{256} << 20U;
/// MQTT counts expiry in whole seconds.
constexpr Duration shortest_pause = 1s;
constexpr Duration patience_at_stop = 700ms;
/// Mosquitto may sync after each packet, but a broker need not take many in one.
constexpr std::size_t filters_at_once = 8;

const char* text_of(Reason reason) { return mosquitto_reason_string(static_cast<int>(reason)); }

}  // namespace

void expect_accepted(Reason reason, std::string_view what) {
  using enum Reason;
  if (reason < failed) return;
  if (reason == unavailable || reason == busy || reason == over_quota || reason == over_rate)
    throw BrokerLost("it put off {}: {}", what, text_of(reason));
  throw BrokerRefusal("it refused {}: {}", what, text_of(reason));
}

std::optional<std::string> refusal_of(const std::string& filter, Reason answer) {
  if (answer >= Reason::failed)
    return fmt::format("it refused the subscription to {}: {}", filter, text_of(answer));
  if (answer == Reason::granted_at_most_once)
    return fmt::format("it offers {} only at QoS 0, which may lose messages", filter);
  return std::nullopt;
}

template <class Done>
void BrokerLink::await(const char* what, Done done) {
  for (const Duration asked_at = boot_time();;) {
    exchange(100ms);
    if (done()) return;
    if (boot_time() - std::max(asked_at, heard_at_) > answer_timeout)
      throw BrokerLost("it did not answer {}", what);
  }
}

BrokerLink::BrokerLink(const BrokerSettings& broker, const std::string& client_id, Session session,
                       std::stop_token stop)
    : socket_(broker, stop),
      stop_(std::move(stop)),
      keepalive_(broker.keepalive),
      takes_retained_(session.takes_retained),
      heard_at_(boot_time()),
      pinged_at_(heard_at_),
      awake_at_(heard_at_) {
  socket_.send(connect_packet({client_id, broker.username, current_password(broker),
                               static_cast<std::uint16_t>(keepalive_ / 1s), session}));
  await("the connection", [&] { return welcomed_; });
}

std::optional<std::chrono::seconds> BrokerLink::session_limit() const {
  if (terms_.session_expiry == never_expires) return std::nullopt;
  return std::chrono::seconds{terms_.session_expiry};
}

std::uint16_t BrokerLink::next_packet() {
  asked_at_ = boot_time();
  return last_packet_ = last_packet_ % 65'535 + 1;
}

Reason BrokerLink::subscribe(const std::string& filter) {
  subscribe_later({&filter, 1});
  await("a subscription", [&] { return request_ == 0; });
  return verdict_;
}

std::map<std::string, std::string> BrokerLink::subscribe_all(std::span<const std::string> filters) {
  std::map<std::string, std::string> refusals;
  while (!filters.empty()) {
    const auto some = filters.first(std::min(filters.size(), filters_at_once));
    filters = filters.subspan(some.size());
    subscribe_later(some);
    await("a subscription", [&] { return request_ == 0; });
    if (!refusal_of(some.front(), verdict_)) continue;
    // A broker may refuse them all because of one.
    for (const std::string& filter : some) {
      if (const auto refusal = refusal_of(filter, subscribe(filter))) refusals[filter] = *refusal;
    }
  }
  return refusals;
}

Reason BrokerLink::unsubscribe(const std::string& filter) {
  unsubscribe_later(filter);
  await("the end of a subscription", [&] { return request_ == 0; });
  return verdict_;
}

void BrokerLink::subscribe_later(std::span<const std::string> filters) {
  socket_.send(subscribe_packet(request_ = next_packet(), filters, takes_retained_));
}

void BrokerLink::unsubscribe_later(const std::string& filter) {
  socket_.send(unsubscribe_packet(request_ = next_packet(), filter));
}

std::uint64_t BrokerLink::ping() { return awaited_pong_ = pings_ + 1; }

// A broker with Nagle's algorithm holds a second answer back until TCP has acknowledged the first, which
// takes 40 ms. So a ping that was asked for waits for the one under way.
void BrokerLink::ping_if_due() {
  const bool asked = awaited_pong_ > pings_ && pongs_ >= pings_;
  if (!asked && boot_time() - pinged_at_ <= keepalive_ / 4) return;
  pinged_at_ = boot_time();
  if (pings_++ == pongs_) expecting_since_ = pinged_at_;
  socket_.send(ping_packet());
}

void BrokerLink::acknowledge(std::uint16_t packet, std::size_t held) {
  held_ -= held;
  if (packet != 0) socket_.send(acknowledge_packet(packet));
}

void BrokerLink::require_confirmations() const {
  if (!terms_.confirms) throw BrokerRefusal("it takes messages only at QoS 0, which may lose events");
}

std::optional<int> BrokerLink::publish(const Publication& publication) {
  if (publication.confirmed) require_confirmations();
  if (publication.is_retained && !terms_.retains) throw BrokerRefusal("it retains no messages");
  const std::uint16_t number = next_packet();
  std::optional<Bytes> packet = publish_packet(publication, number);
  // The broker hangs up on a packet that is even one byte over its limit.
  if (!packet || packet->size() > terms_.most_packet_bytes) return std::nullopt;
  if (publication.confirmed) {
    topics_[number] = publication.topic;
    beyond_window_.emplace_back(number, std::move(*packet));
  } else {
    socket_.send(*packet);
    unwritten_.push_back(number);
  }
  return number;
}

bool BrokerLink::settled() const {
  return beyond_window_.empty() && unconfirmed_.empty() && unwritten_.empty();
}

std::size_t BrokerLink::held_by(const Message& message) {
  if (message.is_stray) return 0;
  return 2 * sizeof message + message.topic.size() + message.payload.size();
}

void BrokerLink::exchange(Duration wait) {
  for (; !beyond_window_.empty() && unconfirmed_.size() < terms_.window; beyond_window_.pop_front()) {
    unconfirmed_.insert(beyond_window_.front().first);
    socket_.send(beyond_window_.front().second);
  }
  if (welcomed_) ping_if_due();
  const ByteView bytes = socket_.exchange(wait);
  const Duration now = boot_time();
  if (now - std::exchange(awake_at_, now) > wait + shortest_pause) pause_ended_ = now;
  read(bytes);
  if (socket_.all_written()) {
    for (const std::uint16_t number : std::exchange(unwritten_, {})) answers_[number] = false;
  }
  if (stop_.stop_requested() && (!welcomed_ || !answered()) &&
      now - std::max(heard_at_, asked_at_) > patience_at_stop)
    throw BrokerLost("it did not answer before the stop");
  if (!welcomed_) return;
  if (pings_ > pongs_ && socket_.last_empty() - std::max(expecting_since_, heard_at_) > keepalive_)
    throw BrokerLost("it fell silent");
}

void BrokerLink::read(ByteView bytes) {
  if (bytes.empty()) return;
  heard_at_ = boot_time();
  append(unread_, bytes);
  ByteView rest = unread_;
  const Overloaded handlers{
      [&](const Welcome& welcome) {
        expect_accepted(welcome.reason, "the connection");
        terms_ = welcome;
        welcomed_ = true;
        if (welcome.keepalive > 0) keepalive_ = welcome.keepalive * 1s;
      },
      [&](Message& message) { take(std::move(message)); }, [&](Answer answer) { take(answer); },
      [&](Pong) { ++pongs_; },
      [](Farewell farewell) { throw BrokerLost("it hung up: {}", text_of(farewell.reason)); }};
  try {
    while (std::optional<Packet> packet = take_packet(rest)) std::visit(handlers, *packet);
  } catch (const DecodeError& error) {
    throw BrokerRefusal("it does not keep to MQTT 5: {}", error.what());
  }
  unread_.erase(unread_.begin(), unread_.end() - std::ssize(rest));
}

void BrokerLink::take(Message message) {
  overflowed_ = overflowed_ || held_ > most_held;
  if (overflowed_) {
    lost_ += message.packet == 0 ? 1 : 0;
    return;
  }
  held_ += held_by(message);
  message.came_at = socket_.last_empty();
  if (message.expiry) *message.expiry += message.came_at;
  message.waited_unread = socket_.last_empty() < pause_ended_;
  has_had_resend_ = has_had_resend_ || message.resent;
  messages_.push_back(std::move(message));
}

void BrokerLink::take(Answer answer) {
  if (answer.packet == request_) {
    request_ = 0;
    verdict_ = answer.reason;
  } else if (unconfirmed_.erase(answer.packet) > 0) {
    const auto topic = topics_.extract(answer.packet);
    if (answer.reason == Reason::not_authorized && expects_denials_) {
      denials_.insert(answer.packet);
      return;
    }
    if (answer.reason != Reason::too_large) expect_accepted(answer.reason, "a message on " + topic.mapped());
    answers_[answer.packet] = answer.reason == Reason::too_large;
  }
}

}  // namespace tw::mqtt
