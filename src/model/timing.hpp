#pragma once

// The settings that the federation file gives and the ordering core obeys.

#include "tagwarden/time.hpp"

namespace tw {

/// What a connection adds to a tag: a time, one microstep, or nothing.
struct Delay {
  Duration after{};
  bool microstep = false;

  [[nodiscard]] constexpr bool is_zero() const { return after == Duration{} && !microstep; }
  [[nodiscard]] constexpr Tag apply(Tag tag) const { return microstep ? tag.next() : tag.after(after); }
};

struct Maxwait {
  Duration initial = forever;
  Duration least = forever;  // The range within which the federate may change it.
  Duration most = forever;
};

struct TimerSpec {
  Duration offset{};
  Duration period{};   // Zero: it ticks once.
  bool skips = false;  // After an outage it leaves out the missed ticks instead of catching up.
};

struct IngressSpec {
  bool client_tags = false;                                // Otherwise the node stamps each message.
  Duration progress_every = std::chrono::milliseconds{1};  // How often a stamped port announces its silence.
};

}  // namespace tw
