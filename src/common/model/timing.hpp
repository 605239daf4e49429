#pragma once

// The settings that the federation file gives and the ordering core obeys.

#include <algorithm>
#include <string>

#include "tagwarden/time.hpp"

namespace tw {

/// What a connection adds to a tag: a time, one microstep, or nothing.
struct Delay {
  Duration after{};
  bool microstep = false;

  [[nodiscard]] constexpr bool is_zero() const { return after == Duration{} && !microstep; }
  [[nodiscard]] constexpr Tag apply(Tag tag) const { return microstep ? tag.next() : tag.after(after); }
  [[nodiscard]] constexpr Tag sent_at(Tag due) const {
    return microstep ? Tag{due.time, due.microstep - 1} : Tag{due.time - after, due.microstep};
  }
};

struct Maxwait {
  Duration initial = forever;
  Duration least = forever;  // The range within which the federate may change it.
  Duration most = forever;
  Duration leeway{};  // How far the runtime may shift it for its host's clock. Only a derived one has any.

  [[nodiscard]] constexpr bool is_derived() const { return leeway > Duration{}; }

  /// The part of a shard's shift that applies to it.
  [[nodiscard]] constexpr Duration share_of(Duration shift) const {
    return std::clamp(shift, -leeway, leeway);
  }

  /// For a federate that waits `wait` under `old`. What it chose for itself stands, as far as this allows.
  [[nodiscard]] constexpr Duration in_place_of(const Maxwait& old, Duration wait) const {
    return wait == old.initial ? initial : std::clamp(wait, least, most);
  }
};

constexpr Duration shifted(Duration maxwait, Duration shift) {
  if (shift >= Duration{} || maxwait == forever) return later_by(maxwait, std::max(shift, Duration{}));
  return std::max(maxwait + shift, Duration{});
}

struct TimerSpec {
  Duration offset{};
  Duration period{};   // Zero: it ticks once.
  bool skips = false;  // After an outage it leaves out the missed ticks instead of catching up.
};

/// The only tags at which a connection can deliver, when one periodic timer is all that drives its sender.
struct Rhythm {
  Tag first;
  Duration period{};  // Zero: it can deliver at any tag.

  /// The first such tag at or after `tag`.
  [[nodiscard]] constexpr Tag next_from(Tag tag) const {
    if (period == Duration{}) return tag;
    if (tag <= first) return first;
    const Tag beat{tag.time - (tag.time - first.time) % period, first.microstep};
    return beat >= tag ? beat : beat.after(period);
  }
};

struct IngressSpec {
  static constexpr std::size_t format_1_fields = 2;
  static constexpr std::size_t format_3_fields = 3;

  bool client_tags = false;                                // Otherwise the node stamps each message.
  Duration progress_every = std::chrono::milliseconds{1};  // How often a stamped port announces its silence.
  /// How far ahead of the node's clock a client's tags and progress may be. Time zones differ by more.
  Duration max_ahead = std::chrono::minutes{10};
  /// Its `presence` output keeps to the client's progress, and not to the clock. So a `complete` descendant
  /// hears of a forced sign-off at the very tag from which messages may be missing.
  bool presence_waits = false;
  /// A client drops a message that it has been unable to send for this long.
  Duration stale_after = forever;
};

/// Where a federate or a port sits in a pool.
struct SeatSpec {
  std::string pool;  // "near[3]". A federate that was planned as a spare has a seat of its own, in no pool.
  std::string name;  // That of the seat's first member.
  Duration expire_after = forever;
  bool is_spare = false;  // Until `apply` puts it in use.

  friend bool operator==(const SeatSpec&, const SeatSpec&) = default;
};

/// A derived maxwait does not apply to a seat's port in the same shard, once that has been timed out and its
/// progress is this far behind. Nor does it to a seat's federate, once that holds for all its ports. Or a
/// vehicle that has vanished would use up its neighbours' slack at every tick.
inline constexpr Duration long_silence = std::chrono::milliseconds{100};

/// An ingress port has this second output only if the file uses it.
inline constexpr std::uint16_t presence_output = 1;

}  // namespace tw
