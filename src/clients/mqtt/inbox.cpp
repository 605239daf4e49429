#include "mqtt/inbox.hpp"

#include <algorithm>

#include "mqtt/lineup.hpp"

namespace tw::mqtt {

using namespace std::chrono_literals;

Inbox::Inbox(BrokerLink& link, std::string unused_filter, Counts& counts)
    : link_(link), unused_filter_(std::move(unused_filter)), counts_(counts) {
  collect();
  thread_ = std::jthread{[this](const std::stop_token& stop) { serve(stop); }};
}

void Inbox::serve(const std::stop_token& stop) {
  const std::stop_callback wake{stop, [this] { link_.wake(); }};
  try {
    while (!stop.stop_requested()) {
      {
        const std::scoped_lock lock(mutex_);
        collect();
        advance();
      }
      changed_.notify_one();
      link_.exchange(100ms);
    }
  } catch (...) {
    const std::scoped_lock lock(mutex_);
    collect();
    failure_ = std::current_exception();
    changed_.notify_one();
  }
}

void Inbox::collect() {
  for (Message& message : link_.take_messages()) {
    // A broker stores nothing at QoS 0.
    if (message.packet == 0 && stored_.received == present_.received) storing_.received = ++stored_.received;
    messages_.push_back(std::move(message));
    ++present_.received;
  }
  overflowed_ = link_.overflowed();
  counts_.rejected += link_.take_lost();
}

void Inbox::advance() {
  for (const auto& [packet, held] : std::exchange(to_acknowledge_, {})) link_.acknowledge(packet, held);
  if (const std::optional<Publication> publication = std::exchange(to_publish_, {}))
    link_.publish(*publication);
  if (!link_.answered()) return;
  // Over TLS, Mosquitto would answer two packets that come together before it saves.
  if (phase_ == Phase::changing) {
    phase_ = Phase::saving;
    link_.ping();
    return;
  }
  stored_ = storing_;
  if (phase_ == Phase::subscribing) answer_ = link_.verdict();
  if (const std::optional<std::string> filter = std::exchange(to_subscribe_, {})) {
    phase_ = Phase::subscribing;
    link_.subscribe_later({&*filter, 1});
    return;
  }
  phase_ = stored_ == present_ ? Phase::idle : Phase::changing;
  if (phase_ == Phase::idle) return;
  storing_ = present_;
  link_.unsubscribe_later(unused_filter_);
}

template <class Done>
bool Inbox::wait_for(std::unique_lock<std::mutex>& lock, Duration wait, Done done) {
  changed_.wait_for(lock, wait, [&] { return failure_ || done(); });
  if (failure_) std::rethrow_exception(failure_);
  return done();
}

void Inbox::gather(Duration patience, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  wait_for(lock, patience, [&] { return messages_.size() >= round_size; });
  const std::uint64_t received = present_.received;
  while (!stop.stop_requested() && !wait_for(lock, 100ms, [&] { return stored_.received >= received; }))
    continue;
}

bool Inbox::settled(Duration wait) {
  std::unique_lock lock(mutex_);
  return wait_for(lock, wait, [&] { return stored_.rounds == present_.rounds; });
}

std::deque<Message> Inbox::take(Duration wait) {
  std::unique_lock lock(mutex_);
  wait_for(lock, wait, [&] { return stored_.received > taken_; });
  const auto end = messages_.begin() + static_cast<std::ptrdiff_t>(stored_.received - taken_);
  // Only the broker can tell which of those have expired.
  const auto is_of_unknown_age = [](const Message& message) {
    return message.waited_unread && message.expiry && message.packet != 0;
  };
  if (std::any_of(messages_.begin(), end, is_of_unknown_age))
    throw Redial("the bridge was paused, and must ask again for messages that expire");
  std::deque<Message> stored(std::move_iterator{messages_.begin()}, std::move_iterator{end});
  messages_.erase(messages_.begin(), end);
  taken_ = stored_.received;
  return stored;
}

void Inbox::visit(const std::function<void(Message&)>& visitor) {
  const std::scoped_lock lock(mutex_);
  for (Message& message : messages_) visitor(message);
}

void Inbox::throw_if_failed() {
  const std::scoped_lock lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
}

void Inbox::acknowledge(const std::vector<Message>& round) {
  const std::scoped_lock lock(mutex_);
  for (const Message& message : round)
    to_acknowledge_.emplace_back(message.packet, BrokerLink::held_by(message));
  if (std::ranges::any_of(round, &Message::packet)) ++present_.rounds;
  link_.wake();
}

void Inbox::publish(Publication publication) {
  const std::scoped_lock lock(mutex_);
  to_publish_ = std::move(publication);
  link_.wake();
}

void Inbox::subscribe(std::string filter) {
  const std::scoped_lock lock(mutex_);
  to_subscribe_ = std::move(filter);
  link_.wake();
}

std::optional<Reason> Inbox::take_answer() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(answer_, {});
}

bool Inbox::holds_unacknowledged() {
  const std::scoped_lock lock(mutex_);
  return overflowed_ || std::ranges::any_of(messages_, &Message::packet);
}

bool Inbox::is_spent() {
  const std::scoped_lock lock(mutex_);
  return overflowed_ && messages_.empty();
}

Inbox::Rest Inbox::close(Duration wait) {
  {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, wait, [&] { return failure_ != nullptr; });
  }
  thread_ = {};
  collect();
  return {std::move(messages_), stored_.received - taken_};
}

}  // namespace tw::mqtt
