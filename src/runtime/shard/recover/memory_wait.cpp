#include "shard/recover/memory_wait.hpp"

#include <fmt/core.h>

#include <new>

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_short_replays = 1s;
/// The federate may ask for more than any host has, and the shard's other federates wait too.
constexpr Duration longest_wait_for_memory = 3s;

}  // namespace

bool lacked_memory(std::string_view failure) { return failure.ends_with(std::bad_alloc{}.what()); }

// A federate with no snapshot may never have worked anywhere.
const history::Quarantine* MemoryWait::find_shortage() const {
  Replayer* replayer = rebuilder_.replayer();
  if (replayer == nullptr) return nullptr;
  for (const auto& [federate, failure] : replayer->state().broken) {
    if (!replayer->state().members[federate].quarantined && lacked_memory(failure.reason) &&
        replayer->tables().last_snapshots[federate] != 0)
      return &failure;
  }
  return nullptr;
}

void MemoryWait::review_replay() {
  const history::Quarantine* shortage = find_shortage();
  if (shortage == nullptr || has_given_up()) return;
  if (!waiting_since_) waiting_since_ = copy_.monotonic();
  if (!std::exchange(dropped_at_, copy_.monotonic())) {
    copy_.observer.warn(copy_.spec,
                        fmt::format("this node lacks the memory to take {} over: {}",
                                    copy_.spec.federates[shortage->federate].name, shortage->reason));
  }
  rebuilder_.abandon();
}

void MemoryWait::review_takeover() {
  if (find_shortage() != nullptr && !has_given_up()) return review_replay();
  dropped_at_.reset();
  waiting_since_.reset();
}

bool MemoryWait::has_given_up() const {
  return waiting_since_ && copy_.monotonic() >= *waiting_since_ + longest_wait_for_memory;
}

bool MemoryWait::has_dropped_within(Duration time) const {
  return dropped_at_ && copy_.monotonic() < *dropped_at_ + time && !has_given_up();
}

bool MemoryWait::is_resting() const { return has_dropped_within(between_short_replays); }

bool MemoryWait::is_reluctant() const { return has_dropped_within(2 * between_short_replays); }

}  // namespace tw::shard
