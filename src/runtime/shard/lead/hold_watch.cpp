#include "shard/lead/hold_watch.hpp"

namespace tw::shard {
namespace {

constexpr Duration between_repeats = std::chrono::seconds{1};

}  // namespace

void HoldWatch::look(bool may_repeat) {
  const Time now = engine_.now();
  if (now < next_look_) return;
  next_look_ = now + history::lasting_hold;
  const std::vector<history::Hold> before =
      std::exchange(recorded_.holds, engine_.holds_over(history::lasting_hold));
  const auto federate_of = [](const history::Hold& hold) { return hold.overrun.federate; };
  const bool same = std::ranges::equal(before, recorded_.holds, {}, federate_of, federate_of);
  if (same && (recorded_.holds.empty() || now < repeat_at_ || !may_repeat)) return;
  repeat_at_ = now + between_repeats;
  engine_.note_late(recorded_);
}

}  // namespace tw::shard
