#include "shard/lead/flush_timer.hpp"

namespace tw::shard {
namespace {

// For records that nobody waits for, such as arrivals that complete no tag. This is off the usual 10 ms grid,
// or their batch would often be sealed just ahead of an urgent one.
constexpr Duration longest_wait = std::chrono::milliseconds{25};
constexpr Duration longest_line = 4 * Scheduler::quantum;
// Nothing would gather behind one loop. Each further one makes a wait more worth while, up to this many.
constexpr std::size_t loops_in_a_batch = 16;

}  // namespace

bool FlushTimer::has_news_for_subscribers() const {
  return subscriptions_.any() && parts_.engine.subscribed_messages() != sealed_subscribed_;
}

FlushTimer::Slack FlushTimer::least_slack() const {
  const order::Engine& engine = parts_.engine;
  const std::size_t loops = engine.frontiers().loops_with_news();
  const bool is_asked_for =
      parts_.gate.has_actions() || has_news_for_subscribers() || (loops > 0 && loops < loops_in_a_batch);
  if (!is_asked_for && !engine.frontiers().has_news() && engine.results() == sealed_results_ &&
      !parts_.state.stop)
    return Slack::unlimited;
  if (engine.frontiers().announcements() != sealed_announcements_) return Slack::none;
  return is_asked_for ? Slack::unusable : Slack::planned;
}

Duration FlushTimer::due_at(bool has_work) const {
  const CommitGate& gate = parts_.gate;
  if (gate.batch().empty() || gate.batch().size() >= full_batch_bytes) return Duration::min();
  // It would not pass the batches that are on their way.
  Duration wait =
      std::min<Duration>(static_cast<int>(gate.sealed() - gate.cleared()) * Scheduler::quantum, longest_line);
  const Slack slack = least_slack();
  if (slack == Slack::unusable && !gate.has_actions() && !has_news_for_subscribers()) {
    const auto other_loops = static_cast<int>(parts_.engine.frontiers().loops_with_news()) - 1;
    wait = std::max(wait, flush_time(parts_.spec) * other_loops / static_cast<int>(loops_in_a_batch));
  }
  if (slack == Slack::planned) {
    // The rest of a sweep would otherwise miss the batch, and wait for the next.
    if (has_work) wait = std::max(wait, flush_time(parts_.spec));
    wait = std::max(sealed_time_ + wait, pace_.next()) - sealed_time_;
  }
  // An heir replays an entry in one turn.
  if (slack == Slack::unlimited && worked_ < flush_time(parts_.spec)) wait = longest_wait;
  return sealed_at_ + std::max(parts_.spec.commit_spacing, wait);
}

Time FlushTimer::idle_until() const {
  const bool is_paced = sealed_slack_ == Slack::planned && least_slack() >= Slack::planned;
  return is_paced && parts_.gate.waiting_since() == forever ? pace_.next() : Time::min();
}

void FlushTimer::seal(Duration now) {
  if (!parts_.gate.batch().empty()) {
    sealed_at_ = now;
    worked_ = {};
    sealed_time_ = parts_.engine.now();
    sealed_slack_ = least_slack();
    if (sealed_slack_ == Slack::planned) pace_.count(sealed_time_);
  }
  sealed_subscribed_ = parts_.engine.subscribed_messages();
  sealed_results_ = parts_.engine.results();
  sealed_announcements_ = parts_.engine.frontiers().announcements();
}

}  // namespace tw::shard
