#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "tagwarden/time.hpp"

namespace tw::mqtt {

/// Finds the topics on which a command makes the broker hang up, as it may if its rules deny one. Nothing
/// answers a command, and at QoS 1 it could come late or twice, so only a later pong clears its topic.
class TopicTrials {
 public:
  [[nodiscard]] bool is_cleared(const std::string& topic) const;
  /// How many trials it has failed since it was last cleared. After the first, only those of it alone count.
  [[nodiscard]] unsigned strikes(const std::string& topic) const;
  [[nodiscard]] bool is_blamed(const std::string& topic) const;
  [[nodiscard]] bool is_left_out(const std::string& topic, Duration now) const;

  void note_written(const std::string& topic) { unanswered_.insert(topic); }
  [[nodiscard]] bool awaits_pong() const { return !unanswered_.empty(); }
  /// Its ping came after all that was written.
  void note_pong();
  /// Returns the topic that is to blame, if that has only now been found.
  std::optional<std::string> note_loss(Duration now);

 private:
  struct Suspect {
    unsigned strikes = 0;
    Duration left_out_until{};
  };

  std::unordered_set<std::string> cleared_;
  std::unordered_set<std::string> unanswered_;
  std::unordered_map<std::string, Suspect> suspects_;
};

}  // namespace tw::mqtt
