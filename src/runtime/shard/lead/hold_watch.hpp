#pragma once

#include "order/engine.hpp"

namespace tw::shard {

/// An overrun's own record comes with its step, which may be never. This logs those that are still going on.
class HoldWatch {
 public:
  /// The first batch says that there are none yet, which ends what the last leader had on record.
  explicit HoldWatch(order::Engine& engine) : engine_(engine) { engine.note(recorded_); }

  /// Call before a batch is sealed, and at each housekeeping even if there is none. `may_repeat`: the log has
  /// room for a record that only says how long they have lasted by now.
  void look(bool may_repeat);

 private:
  order::Engine& engine_;
  history::Holding recorded_;
  Time next_look_ = Time::min();
  Time repeat_at_ = Time::min();
};

}  // namespace tw::shard
