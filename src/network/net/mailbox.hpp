#pragma once

#include <mutex>

#include "net/call_batch.hpp"
#include "net/event_loop.hpp"

namespace tw::net {

/// Where other threads leave their batches for one thread. A wake-up costs both sides more than a batch does,
/// so the owner empties it in each of its rounds, and says before each sleep what is worth waking it for.
class Mailbox final : public BatchTaker {
 public:
  enum class WakesFor : std::uint8_t { nothing, awaited, anything };

  explicit Mailbox(EventLoop& loop) : loop_(loop) {}

  void take(CallBatch& batch) override {
    {
      const std::scoped_lock lock(mutex_);
      holds_awaited_ = holds_awaited_ || batch.is_awaited();
      if (count_ == waiting_.size()) waiting_.emplace_back();
      std::swap(waiting_[count_++], batch);
      if (!calls_for_owner()) return;
      wakes_for_ = WakesFor::nothing;
    }
    loop_.wake();
  }

  /// For the owner, before it sleeps in its loop. Returns false if such a batch is here already.
  bool may_sleep(WakesFor reason) {
    const std::scoped_lock lock(mutex_);
    wakes_for_ = reason;
    return !calls_for_owner();
  }

  /// For the owner. `serve` gets each batch, in order.
  template <class Serve>
  void empty(Serve serve) {
    std::size_t count = 0;
    {
      const std::scoped_lock lock(mutex_);
      wakes_for_ = WakesFor::nothing;
      count = std::exchange(count_, 0);
      holds_awaited_ = false;
      std::swap(waiting_, taken_);
    }
    for (CallBatch& batch : std::span{taken_}.first(count)) {
      serve(std::as_const(batch));
      batch.clear();
    }
    if (taken_.size() > most_kept_batches) taken_.resize(most_kept_batches);
  }

 private:
  static constexpr std::size_t most_kept_batches = 16;

  [[nodiscard]] bool calls_for_owner() const {
    return wakes_for_ == WakesFor::anything ? count_ > 0 : wakes_for_ == WakesFor::awaited && holds_awaited_;
  }

  EventLoop& loop_;
  std::mutex mutex_;
  std::vector<CallBatch> waiting_;  // Those after the first `count_` are empty.
  std::size_t count_ = 0;
  bool holds_awaited_ = false;
  WakesFor wakes_for_ = WakesFor::nothing;
  std::vector<CallBatch> taken_;  // The owner's.
};

}  // namespace tw::net
