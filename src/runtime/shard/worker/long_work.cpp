#include "shard/worker/long_work.hpp"

#include <algorithm>

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// Several rounds of snapshots, even in an idle shard.
constexpr Duration remembered_for = 60s;
constexpr Duration longest_allowance = 10s;
/// A save may take this many times as long as the slowest of late.
constexpr int slack = 4;
/// Well over a full batch of ordinary work.
constexpr std::size_t large_entry_bytes = std::size_t{4} << 20U;
constexpr Duration time_per_byte = 30ns;

}  // namespace

Duration LongWork::allowance() const {
  if (allowance_ == Duration{}) return {};
  return clock_.monotonic() - allowed_at_ < remembered_for ? allowance_ : Duration{};
}

void LongWork::note_save(Duration took) {
  if (took > 2 * heartbeat_) allow(slack * took);
}

Duration LongWork::note_entry(std::size_t bytes) {
  if (bytes < large_entry_bytes) return {};
  const Duration time = time_per_byte * static_cast<std::int64_t>(bytes);
  allow(time);
  return time;
}

void LongWork::allow(Duration time) {
  time = std::min(time, longest_allowance);
  // A lesser one takes over before the greater is forgotten, or the next save would have none.
  const Duration now = clock_.monotonic();
  if (time < allowance_ && now - allowed_at_ < remembered_for / 2) return;
  allowance_ = time;
  allowed_at_ = now;
}

}  // namespace tw::shard
