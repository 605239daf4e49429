#include "mqtt/denied_topics.hpp"

namespace tw::mqtt {
namespace {

/// A failed trial may cost the other topics their connection.
constexpr Duration between_trials = std::chrono::seconds{1};

}  // namespace

bool DeniedTopics::add(const Received& message, const Publication& publication) {
  if (!topics_.insert(publication.topic).second) return false;
  turns_.push_back({message, publication});
  return publication.topic != tried_;
}

std::optional<DeniedTopics::Denied> DeniedTopics::begin_trial(Duration now) {
  if (turns_.empty()) return std::nullopt;
  if (!next_trial_) next_trial_ = now + between_trials;
  if (now < *next_trial_) return std::nullopt;
  Denied first = std::move(turns_.front());
  turns_.pop_front();
  topics_.erase(first.publication.topic);
  tried_ = first.publication.topic;
  return first;
}

std::optional<std::string> DeniedTopics::end_trial(Duration now) {
  std::optional<std::string> topic = std::exchange(tried_, std::nullopt);
  if (topic) next_trial_ = now + between_trials;
  return topic && !contains(*topic) ? topic : std::nullopt;
}

}  // namespace tw::mqtt
