#include "shard/scheduler.hpp"

#include <algorithm>
#include <numeric>

namespace tw::shard {

Duration Scheduler::begin_turn(bool has_rested) {
  const Duration now = clock_.monotonic();
  const Duration rest = now - std::exchange(began_, now) - worked_;
  // It rises slowly, since a long turn may have been a pause or a flood of frames.
  if (!has_rested) overhead_ = std::min(rest, overhead_ + quantum / 8);
  return now;
}

bool Scheduler::run_background(bool done, const Job& job) {
  const Duration start = clock_.monotonic();
  if (!done && start < owed_at_) return false;
  const Quantum turn{clock_, length()};
  std::array<std::size_t, shares.size()> kinds{};
  std::iota(kinds.begin(), kinds.end(), 0);
  std::ranges::sort(kinds, {}, [this](std::size_t kind) { return std::pair{used_[kind], kind}; });
  bool worked = false;
  Duration now = start;
  for (const std::size_t kind : kinds) {
    // An heir could not take a shard on while its thread is full, and can start afresh from a later snapshot.
    if (!done && static_cast<Background>(kind) == Background::replay) continue;
    if (!job(static_cast<Background>(kind), turn)) continue;
    if (!std::exchange(worked, true)) level_ = std::max(level_, used_[kind]);
    const Duration began = std::exchange(now, clock_.monotonic());
    used_[kind] = std::max(used_[kind], level_) + (now - began) / shares[kind];
    if (now - start >= length()) break;
  }
  worked_ += now - start;
  owed_at_ = now + live_share * (now - start);
  return worked;
}

}  // namespace tw::shard
