#pragma once

#include <atomic>
#include <functional>

#include "tagwarden/time.hpp"

namespace tw::net {

/// The turns of one thread in a row of them. A wake-up costs as much as ten packets, so a thread that is
/// steadily at work and has room takes the turns of those after it too, while they sleep. It gives them back
/// within a few milliseconds if it gets busy. Only its own thread may call it.
class SharedTurns {
 public:
  struct Outcome {
    bool expects_more = false;  // Another turn will soon be worth its while.
    Duration due = forever;
  };

  /// `next` outlives it, and is null for the last. No two calls of `turn` overlap.
  SharedTurns(std::function<Outcome()> turn, SharedTurns* next) : turn_(std::move(turn)), next_(next) {}

  /// Its own turn, and those of the threads that it stands in for.
  Outcome take();
  /// Accounts for the last `take` and the sleep after it.
  void account(Duration working, Duration sleeping);
  /// If so, it must go on taking turns at short intervals, since it would not hear of the others' work.
  [[nodiscard]] bool stands_in() const { return next_ != nullptr && next_->state_ != State::awake; }
  /// Sleeps for as long as another thread stands in for this one. Returns false if none has offered to.
  bool sleep_if_relieved();
  /// Call it before the thread ends.
  void give_all_back();

 private:
  enum class State : int { awake, may_sleep, asleep };  // NOLINT(*-enum-size): the size of a futex.

  void review();
  void wake();

  std::function<Outcome()> turn_;
  SharedTurns* next_;
  std::atomic<State> state_ = State::awake;
  std::atomic<double> load_ = 0;  // The share of time that its thread worked, at the last review.

  // Since the last review.
  Duration working_{};
  Duration elapsed_{};
  int turns_ = 0;
  int useful_turns_ = 0;

  Duration offers_after_{};  // What is left of the pause after it was too busy.
};

}  // namespace tw::net
