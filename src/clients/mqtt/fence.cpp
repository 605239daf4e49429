#include "mqtt/fence.hpp"

#include <deque>

namespace tw::mqtt {

using namespace std::chrono_literals;

BridgeFence::Hold::Hold(const BrokerSettings& broker, const std::stop_token& stop)
    : link_(broker, fence_name(broker), {}, stop),
      thread_([this](const std::stop_token& released) { serve(released); }) {}

void BridgeFence::Hold::serve(const std::stop_token& stop) {
  const std::stop_callback wake{stop, [this] { link_.wake(); }};
  std::deque<std::uint64_t> under_way;  // As the link numbers them.
  try {
    while (!stop.stop_requested()) {
      {
        const std::scoped_lock lock(mutex_);
        for (; !under_way.empty() && under_way.front() <= link_.pongs(); under_way.pop_front()) ++answers_;
        while (answers_ + under_way.size() < pings_) under_way.push_back(link_.ping());
      }
      changed_.notify_all();
      link_.exchange(100ms);
    }
  } catch (...) {
    const std::scoped_lock lock(mutex_);
    failure_ = std::current_exception();
    changed_.notify_all();
  }
}

std::uint64_t BridgeFence::Hold::ping() {
  const std::scoped_lock lock(mutex_);
  link_.wake();
  return ++pings_;
}

bool BridgeFence::Hold::answered(std::uint64_t ping, Duration wait) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, wait, [&] { return failure_ || answers_ >= ping; });
  if (failure_) std::rethrow_exception(failure_);
  return answers_ >= ping;
}

void BridgeFence::Hold::throw_if_lost() { answered(0, {}); }

bool BridgeFence::Hold::is_lost() {
  const std::scoped_lock lock(mutex_);
  return failure_ != nullptr;
}

std::shared_ptr<BridgeFence::Hold> BridgeFence::take(const std::stop_token& stop) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Hold> hold = hold_.lock();
  if (hold == nullptr || hold->is_lost()) hold_ = hold = std::make_shared<Hold>(broker_, stop);
  return hold;
}

}  // namespace tw::mqtt
