#include "shard/throttle.hpp"

#include <algorithm>

namespace tw::shard {

Tag Throttle::review(bool full, const link::Exports& exports, const order::State& state, Index released) {
  if (full && mark_ && !exports.delivered(mark_->released)) return mark_->sent_before;
  mark_.reset();
  const auto has_maxwait = [](const FederateSpec& federate) { return federate.maxwait.least != forever; };
  if (full && std::ranges::none_of(state.spec.federates, has_maxwait)) {
    mark_.emplace(Mark{released});
    for (const order::Member& member : state.members)
      mark_->sent_before = std::max(mark_->sent_before, member.floor);
  }
  return Tag::never();
}

}  // namespace tw::shard
