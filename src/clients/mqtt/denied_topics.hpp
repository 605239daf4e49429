#pragma once

#include <deque>
#include <unordered_set>

#include "mqtt/packets.hpp"
#include "tagwarden/client_subscription.hpp"

namespace tw::mqtt {

/// The topics whose events wait, because the broker has denied one. That one is kept to ask again, and the
/// later ones stay with the durable subscriber.
class DeniedTopics {
 public:
  struct Denied {
    Received message;
    Publication publication;
  };

  [[nodiscard]] bool empty() const { return topics_.empty(); }
  [[nodiscard]] bool contains(const std::string& topic) const { return topics_.contains(topic); }

  /// Returns whether its topic is new.
  bool add(const Received& message, const Publication& publication);
  /// The next event to try again, if it is time. Its topic is denied no longer, until it is added again.
  std::optional<Denied> begin_trial(Duration now);
  [[nodiscard]] bool is_trying() const { return tried_.has_value(); }
  /// Returns the topic, if the broker has taken it.
  std::optional<std::string> end_trial(Duration now);

 private:
  std::unordered_set<std::string> topics_;
  std::deque<Denied> turns_;
  std::optional<std::string> tried_;
  std::optional<Duration> next_trial_;
};

}  // namespace tw::mqtt
