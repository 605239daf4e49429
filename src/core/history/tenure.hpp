#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hpp"
#include "tagwarden/presence.hpp"
#include "tagwarden/time.hpp"

namespace tw::history {

/// What a seat remembers of a past holder, who may yet come back for its last messages.
struct PastHolder {
  std::string holder;
  Tag first;
  Tag until;  // The next holder's first.
};

/// An ingress port, or a member of a seat, from one sign-on to its sign-off. Each record replaces the
/// federate's last, and a seat's members get theirs in one batch. A port outside any seat that has none has
/// been signed on from the beginning.
struct Tenure {
  std::uint32_t federate = 0;
  Sign sign = Sign::on;  // Or how it ended.
  Tag first;
  Tag last = Tag::never();  // A seat's federates make a step here, and are vacant after it.
  std::string holder;
  std::string forced_by;                 // The operator's certificate.
  std::string session;                   // Of a seat's port: the only one that may publish.
  Tag last_before{Time{-1}};             // Of a seat's federate: the last tag of the tenure before this one.
  std::vector<PastHolder> past_holders;  // Of a seat's first port: those of the replay window.
  Index taken_from = 0;                  // Of a seat's port: where its holder's subscriptions begin.
  std::uint64_t taken_by = 0;            // And which of the session's publishers took it then.
  bool reads_delayed = false;            // Of a seat's federate: see `first_sent`.
  /// Of a seat's federate: a short one after the holder's, for its corrections. It keeps the state, has no
  /// ticks, reads only the seat's federates, and has its last tag from the start.
  bool is_epilogue = false;
  Tag before_epilogues = Tag::never();  // Of an epilogue: its holder's own last tag. See `last_held`.

  static constexpr std::size_t format_4_fields = 9;
  static constexpr std::size_t format_5_fields = 13;

  /// A seat starts so.
  static Tenure never_held(std::uint32_t federate) {
    return {.federate = federate, .sign = Sign::left, .first = {Time{-1}}, .last = {Time{-1}}};
  }

  [[nodiscard]] bool was_ever_held() const { return first >= Tag{}; }
  [[nodiscard]] bool is_on() const { return sign == Sign::on; }
  /// The last tag of the latest holder that has left, however many epilogues have followed. What comes from
  /// outside the seat is judged by this.
  [[nodiscard]] Tag last_held() const { return std::min(before_epilogues, last_before); }
  /// A seat's federate reads what is due in its tenure, and was sent from this tag on. Anything earlier may
  /// be meant for the holder before.
  [[nodiscard]] Tag first_sent() const { return reads_delayed ? last_before.next() : first; }
  /// The port takes no message before this.
  [[nodiscard]] Tag floor() const { return is_on() ? Tag{first.time + Duration{1}} : last.next(); }
};

/// The messages that were due at a spare before it began. They are only counted, since a record for each
/// would multiply a broadcast by the number of spares.
struct Missed {
  std::uint64_t count = 0;
  Tag first = Tag::never();  // These two are when they were due.
  Tag last;

  void add(Tag due) { *this = {count + 1, std::min(first, due), std::max(last, due)}; }
};

constexpr std::string_view name_of(Sign sign) {
  switch (sign) {
    case Sign::on:
      return "on";
    case Sign::left:
      return "left";
    case Sign::parked:
      return "parked";
    case Sign::forced:
      return "forced";
    case Sign::expired:
      return "expired";
    case Sign::unheard:
      return "unheard";
  }
  return "unknown";
}

}  // namespace tw::history
