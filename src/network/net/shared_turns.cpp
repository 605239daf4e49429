#include "net/shared_turns.hpp"

#include <algorithm>
#include <utility>

namespace tw::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_turn_reviews = 10ms;
constexpr Duration longest_steady_turn = 2ms;
constexpr double load_with_room = 0.55;
constexpr double load_without_room = 0.8;
constexpr Duration pause_in_offers = 300ms;

}  // namespace

SharedTurns::Outcome SharedTurns::take() {
  Outcome all = turn_();
  for (SharedTurns* other = next_; other != nullptr && other->state_ == State::asleep; other = other->next_) {
    const Outcome its = other->turn_();
    all = {all.expects_more || its.expects_more, std::min(all.due, its.due)};
  }
  ++turns_;
  useful_turns_ += all.expects_more ? 1 : 0;
  return all;
}

void SharedTurns::account(Duration working, Duration sleeping) {
  working_ += working;
  elapsed_ += working + sleeping;
  if (elapsed_ >= between_turn_reviews) review();
}

void SharedTurns::review() {
  const Duration elapsed = std::exchange(elapsed_, {});
  const double load = std::chrono::duration<double>{std::exchange(working_, {})} / elapsed;
  // On a full host turns are few though each is useful, and more threads would only fill it further.
  const bool is_steady =
      useful_turns_ * longest_steady_turn >= elapsed || (stands_in() && 2 * useful_turns_ > turns_);
  useful_turns_ = turns_ = 0;
  load_ = load;
  offers_after_ = std::max(Duration{}, offers_after_ - elapsed);

  SharedTurns* last = this;
  while (last->next_ != nullptr && last->next_->state_ == State::asleep) last = last->next_;
  if (load > load_without_room) {
    offers_after_ = pause_in_offers;
    last == this ? give_all_back() : last->wake();
  } else if (!is_steady) {
    give_all_back();
  } else if (SharedTurns* const other = last->next_;
             other != nullptr && offers_after_ == Duration{} && load + other->load_ < load_with_room) {
    State expected = State::awake;
    other->state_.compare_exchange_strong(expected, State::may_sleep);
  }
}

bool SharedTurns::sleep_if_relieved() {
  State expected = State::may_sleep;
  if (!state_.compare_exchange_strong(expected, State::asleep)) return false;
  state_.wait(State::asleep);
  return true;
}

void SharedTurns::give_all_back() {
  if (next_ != nullptr) next_->wake();
}

/// Its thread then stands in for those after it that still sleep.
void SharedTurns::wake() {
  if (state_.exchange(State::awake) == State::asleep) state_.notify_one();
}

}  // namespace tw::net
