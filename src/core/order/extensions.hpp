#pragma once

// What follows a timeout leaves its shard only after a sync, so that one hop takes longer than was planned.
// So a step that is late in its maxwait is announced ahead of any commit, and a reader with `auto` may wait
// on through its grace instead of timing out too. It announces that in turn. An announcement promises
// nothing, so no answer can rest on it.

#include "order/frontiers.hpp"
#include "order/recorder.hpp"

namespace tw::order {

/// Whether a step that is made now should be announced. It has used most of its maxwait, so its readers may
/// soon time out, but not so much more that they must have.
inline bool is_pressed(const Member& member, Tag tag, Time now) {
  const Duration age = now - tag.time;
  return member.maxwait != forever && age > member.patience() / 2 && age / 2 < member.patience();
}

class Extensions {
 public:
  Extensions(const State& state, Recorder& recorder, Frontiers& frontiers)
      : state_(state), recorder_(recorder), frontiers_(frontiers), last_(state.members.size()) {}

  /// The input's usual deadline for `event` has passed. Extends it if the sender has announced it.
  void consider(std::uint32_t federate, const Input& input, Tag event);

  /// The input's deadline for `event`, which would otherwise be `usual`.
  [[nodiscard]] Time deadline(const Member& member, const Input& input, Tag event, Time usual) const {
    if (usual >= latest_) [[likely]]
      return usual;
    const history::Extension& last = last_[position_of(member)];
    return last.event == event && is_announced(member, input, event) ? std::max(usual, last.until) : usual;
  }

  /// None of its holds starts before this.
  [[nodiscard]] Time until(const Member& member) const { return last_[position_of(member)].until; }

 private:
  [[nodiscard]] std::size_t position_of(const Member& member) const {
    return static_cast<std::size_t>(&member - state_.members.data());
  }
  [[nodiscard]] bool is_announced(const Member& member, const Input& input, Tag event) const;

  const State& state_;
  Recorder& recorder_;
  Frontiers& frontiers_;
  std::vector<history::Extension> last_;  // By federate.
  Time latest_ = Time::min();             // Of their ends.
};

}  // namespace tw::order
