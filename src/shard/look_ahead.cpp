#include "shard/look_ahead.hpp"

#include <thread>

#include "order/code.hpp"
#include "order/engine.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

constexpr Duration most_work = 500ms;
constexpr Duration longest = 3s;  // The disk or the host may be slow.

/// Otherwise a leader might run other code.
bool runs_own_code(const order::State& state) {
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    const order::Member& member = state.members[federate];
    if (member.type->kind != abi::Kind::federate || member.quarantined || state.broken.contains(federate))
      continue;
    if (!member.instance || state.made_by[federate] != order::own_code(state, federate)) return false;
  }
  return true;
}

}  // namespace

std::unique_ptr<Replayer> rebuild_for_look_ahead(Rebuilder& rebuilder, storage::Log& log, Clock& clock) {
  const Duration work_end = clock.busy() + most_work;
  const Duration end = clock.monotonic() + longest;
  while (clock.busy() < work_end && clock.monotonic() < end && !order::memory_suspect) {
    log.poll();
    if (log.failure() || rebuilder.failure()) break;
    if (rebuilder.replay_through(log.last())) continue;
    if (std::optional<Rebuilder::Rebuilt> rebuilt = rebuilder.finish())
      return runs_own_code(rebuilt->replayer->state()) ? std::move(rebuilt->replayer) : nullptr;
    std::this_thread::sleep_for(1ms);
  }
  return nullptr;
}

void look_ahead(order::State& state, Clock& clock, Time now) {
  const Duration work_end = clock.busy() + most_work;
  history::Writer unread;
  order::Engine engine{state, unread, now};
  while (clock.busy() < work_end && (engine.run(Time::min()) || engine.next_event() <= now)) unread.clear();
}

}  // namespace tw::shard
