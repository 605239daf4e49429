#include "shard/recover/look_ahead.hpp"

#include <thread>

#include "order/engine.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

constexpr Duration most_work = 500ms;
constexpr Duration longest = 3s;  // The disk or the host may be slow.

}  // namespace

void look_ahead(Rebuilder& rebuilder, storage::Log& log, Clock& clock, Time now,
                const std::function<void()>& after_work) {
  const auto has_time = [&, work_end = clock.busy() + most_work, end = clock.monotonic() + longest] {
    after_work();
    return clock.busy() < work_end && clock.monotonic() < end;
  };
  std::unique_ptr<Replayer> replayed;
  while (!replayed) {
    log.poll();
    if (!has_time() || log.failure() || rebuilder.failure()) return;
    if (rebuilder.prepare_to_lead()) continue;
    if (std::optional<Rebuilder::Rebuilt> rebuilt = rebuilder.finish()) {
      replayed = std::move(rebuilt->replayer);
    } else {
      std::this_thread::sleep_for(1ms);
    }
  }
  order::State& state = replayed->state();
  state.is_throwaway = true;
  history::Writer unread;
  order::Engine engine{state, unread, now};
  while (has_time() && (engine.run(Time::min()) || engine.next_event() <= now)) unread.clear();
}

}  // namespace tw::shard
