#pragma once

#include <vector>

#include "tagwarden/abi.hpp"

namespace tw {

/// Everything that can make one output port emit.
struct OutputTriggers {
  abi::Triggers direct;          // At the trigger's own tag.
  abi::Triggers deferred;        // Through actions, so at least a microstep later.
  abi::Mask tardy_inputs = 0;    // Through an action that a tardy handler schedules. Also in `deferred`.
  bool second_phase = false;     // It is written after the replies.
  bool follows_replies = false;  // A second-phase reaction writes it, or schedules what leads to it.

  [[nodiscard]] abi::Mask inputs() const { return direct.inputs | deferred.inputs; }
  [[nodiscard]] abi::Mask timers() const { return direct.timers | deferred.timers; }
  [[nodiscard]] abi::Mask actions() const { return direct.actions | deferred.actions; }
};

/// One for each of the type's outputs.
std::vector<OutputTriggers> output_triggers(const abi::TypeInfo& type);

abi::Mask reply_inputs(const abi::TypeInfo& type);

}  // namespace tw
