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

  void take(CallBatch batch) override {
    {
      const std::scoped_lock lock(mutex_);
      holds_awaited_ = holds_awaited_ || batch.is_awaited();
      waiting_.push_back(std::move(batch));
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
    {
      const std::scoped_lock lock(mutex_);
      wakes_for_ = WakesFor::nothing;
      holds_awaited_ = false;
      std::swap(waiting_, taken_);
    }
    for (const CallBatch& batch : taken_) serve(batch);
    taken_.clear();
  }

 private:
  [[nodiscard]] bool calls_for_owner() const {
    return wakes_for_ == WakesFor::anything ? !waiting_.empty()
                                            : wakes_for_ == WakesFor::awaited && holds_awaited_;
  }

  EventLoop& loop_;
  std::mutex mutex_;
  std::vector<CallBatch> waiting_;
  bool holds_awaited_ = false;
  WakesFor wakes_for_ = WakesFor::nothing;
  std::vector<CallBatch> taken_;  // The owner's.
};

}  // namespace tw::net
