#include "mqtt/topic_trials.hpp"

#include <algorithm>
#include <utility>

namespace tw::mqtt {
namespace {

/// The first strike is shared by a whole burst.
constexpr unsigned strikes_to_blame = 2;
/// It starts short, since an outage may have met a sound topic's trial.
constexpr Duration first_pause = std::chrono::milliseconds{500};
constexpr unsigned most_doublings = 6;

}  // namespace

bool TopicTrials::is_cleared(const std::string& topic) const { return cleared_.contains(topic); }

unsigned TopicTrials::strikes(const std::string& topic) const {
  const auto found = suspects_.find(topic);
  return found == suspects_.end() ? 0 : found->second.strikes;
}

bool TopicTrials::is_blamed(const std::string& topic) const { return strikes(topic) >= strikes_to_blame; }

bool TopicTrials::is_left_out(const std::string& topic, Duration now) const {
  const auto found = suspects_.find(topic);
  return found != suspects_.end() && now < found->second.left_out_until;
}

void TopicTrials::note_pong() {
  for (const std::string& topic : unanswered_) suspects_.erase(topic);
  cleared_.merge(unanswered_);
  unanswered_.clear();
}

std::optional<std::string> TopicTrials::note_loss(Duration now) {
  std::optional<std::string> blamed;
  const bool was_alone = unanswered_.size() == 1;
  for (const std::string& topic : std::exchange(unanswered_, {})) {
    // The broker has taken it before, so this is most likely an outage.
    if (cleared_.erase(topic) != 0) continue;
    Suspect& suspect = suspects_[topic];
    if (suspect.strikes > 0 && !was_alone) continue;
    if (++suspect.strikes < strikes_to_blame) continue;
    if (suspect.strikes == strikes_to_blame) blamed = topic;
    suspect.left_out_until =
        now + first_pause * (1U << std::min(suspect.strikes - strikes_to_blame, most_doublings));
  }
  return blamed;
}

}  // namespace tw::mqtt
