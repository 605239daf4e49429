#pragma once

// What a handler may ask for, besides its State, its Params and the Tag. None of these outlasts the handler.

#include <algorithm>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "tagwarden/abi.hpp"
#include "tagwarden/message.hpp"
#include "tagwarden/ports.hpp"

namespace tw {

/// A handler broke a rule, such as writing an output twice at one tag. Nothing of its turn takes effect.
struct ReactionError : std::logic_error {
  using std::logic_error::logic_error;
};

namespace detail {

/// Kept only by instances of types that have wide ports.
struct Slots {
  std::vector<std::uint32_t> input_widths;
  std::vector<std::vector<std::uint64_t>> written_in;  // By output and slot: the last turn that wrote it.
  std::uint64_t turn = 0;
  std::vector<abi::InputEvent> sorted_events;  // For WideReading.
};

/// One turn, as its handlers see it.
struct Frame {
  const abi::TypeInfo& type;
  const abi::Turn& turn;
  abi::Effects& effects;
  void* state;
  const void* params;
  Slots* slots;
  std::uint32_t index;
  abi::Mask written = 0;  // Outputs that are not wide.
  // The message being handled, if any.
  std::uint32_t slot = 0;
  ByteView payload;
  Tag intended;

  template <class T>
  void write(abi::Effects::Write where, const T& value) {
    const std::size_t offset = effects.payloads.size();
    encode(effects.payloads, value);
    const std::size_t size = effects.payloads.size() - offset;
    if (size > max_payload_bytes) refuse(where, "was given a value larger than 1 MiB");
    // Field by field: a whole copy would stall on reading what had just been written in smaller pieces.
    abi::Effects::Write& kept = effects.writes.emplace_back();
    kept.action = where.action;
    kept.port = where.port;
    kept.slot = where.slot;
    kept.offset = static_cast<std::uint32_t>(offset);
    kept.size = static_cast<std::uint32_t>(size);
    kept.delay = where.delay;
  }

  [[noreturn, gnu::cold, gnu::noinline]] void refuse(abi::Effects::Write where, const char* why) const {
    const abi::PortInfo& port = (where.action ? type.actions : type.outputs)[where.port];
    const std::string suffix = port.wide ? "[" + std::to_string(where.slot) + "] " : " ";
    throw ReactionError(type.name + "." + port.name + suffix + why);
  }
};

inline constexpr const char* written_twice = "was written twice at one tag";

}  // namespace detail

/// The message or action that a reaction is handling.
template <class T>
struct Event {
  T value{};
  Tag tag;
  std::uint32_t slot = 0;  // Which connection of a wide input.

  const T& operator*() const { return value; }
  const T* operator->() const { return &value; }
};

/// A message that came after its input was closed.
template <class T>
struct Tardy {
  T value{};
  Tag intended;
  Tag delivered;  // The last tag at which the input had been closed.
  std::uint32_t slot = 0;

  const T& operator*() const { return value; }
  const T* operator->() const { return &value; }
};

/// Writes an output at this tag, or schedules an action for the next microstep.
template <class T>
class Writer {
 public:
  Writer(detail::Frame& frame, std::uint16_t port, bool action)
      : frame_(frame), port_(port), action_(action) {}

  void set(const T& value = {}) const {
    if (!action_ && (frame_.written & abi::bit(port_)) != 0)
      frame_.refuse({.port = port_}, detail::written_twice);
    frame_.write({.action = action_, .port = port_}, value);
    if (!action_) frame_.written |= abi::bit(port_);  // Only now, so that a refused value can be replaced.
  }

 private:
  detail::Frame& frame_;
  std::uint16_t port_;
  bool action_;
};

/// Writes the slots of a wide output at this tag.
template <class T>
class WideWriter {
 public:
  WideWriter(detail::Frame& frame, std::uint16_t port) : frame_(frame), port_(port) {}

  [[nodiscard]] std::uint32_t size() const {
    return static_cast<std::uint32_t>(frame_.slots->written_in[port_].size());
  }

  void set(std::uint32_t slot, const T& value) const {
    const abi::Effects::Write where{.port = port_, .slot = slot};
    if (slot >= size()) frame_.refuse(where, "is past the output's last slot");
    std::uint64_t& written_in = frame_.slots->written_in[port_][slot];
    if (written_in == frame_.slots->turn) frame_.refuse(where, detail::written_twice);
    frame_.write(where, value);
    written_in = frame_.slots->turn;
  }

 private:
  detail::Frame& frame_;
  std::uint16_t port_;
};

/// Schedules an action for later.
template <class T = Nothing>
class Scheduler {
 public:
  Scheduler(detail::Frame& frame, std::uint16_t action) : frame_(frame), action_(action) {}

  /// A delay of zero means the next microstep.
  void after(Duration delay, const T& value = {}) const {
    const abi::Effects::Write where{.action = true, .port = action_, .delay = delay};
    if (delay < Duration{}) frame_.refuse(where, "was scheduled with a negative delay");
    frame_.write(where, value);
  }

 private:
  detail::Frame& frame_;
  std::uint16_t action_;
};

/// What is known of one connection at this tag: exactly one of present, absent and timed out.
template <class T>
class Reading {
 public:
  explicit Reading(const abi::InputEvent* event) : event_(event) {}

  [[nodiscard]] bool present() const { return event_ != nullptr && !event_->timed_out; }
  /// The sender is known to have sent nothing.
  [[nodiscard]] bool absent() const { return event_ == nullptr; }
  /// The wait ran out. A message may still come, as tardy.
  [[nodiscard]] bool timed_out() const { return event_ != nullptr && event_->timed_out; }

  [[nodiscard]] T value() const {
    if (!present()) throw ReactionError("a handler asked for the value of an input that is not present");
    return from_message<T>(event_->payload);
  }

 private:
  const abi::InputEvent* event_;
};

/// The same for each slot of a wide input. Reading the slots in rising order takes linear time in all.
template <class T>
class WideReading {
 public:
  WideReading(const detail::Frame& frame, std::uint16_t port) : frame_(frame), port_(port) {}

  [[nodiscard]] std::uint32_t size() const { return frame_.slots->input_widths[port_]; }
  [[nodiscard]] std::uint32_t present() const { return count(false); }
  [[nodiscard]] std::uint32_t timed_out() const { return count(true); }

  Reading<T> operator[](std::uint32_t slot) const {
    if (slot >= size()) throw ReactionError("a handler read past the last slot of a wide input");
    if (slot < last_slot_) cursor_ = 0;
    last_slot_ = slot;
    if (events_.empty()) events_ = by_slot();
    const std::span<const abi::InputEvent> events = events_;
    while (cursor_ < events.size() && (events[cursor_].port != port_ || events[cursor_].slot < slot))
      ++cursor_;
    return Reading<T>{cursor_ < events.size() && events[cursor_].slot == slot ? &events[cursor_] : nullptr};
  }

 private:
  /// Events come in source order. After a change that may be another than that of their slots.
  [[nodiscard]] std::span<const abi::InputEvent> by_slot() const {
    const std::span<const abi::InputEvent> events = frame_.turn.inputs;
    std::uint32_t last = 0;
    const auto falls = [&](const abi::InputEvent& event) {
      return event.port == port_ && event.slot < std::exchange(last, event.slot);
    };
    if (std::ranges::none_of(events, falls)) return events;
    // Every reading of this turn arrives at the same list, so they can share it.
    std::vector<abi::InputEvent>& sorted = frame_.slots->sorted_events;
    sorted.assign(events.begin(), events.end());
    std::ranges::sort(sorted, {}, &abi::InputEvent::slot);
    return sorted;
  }

  [[nodiscard]] std::uint32_t count(bool timed_out) const {
    std::uint32_t total = 0;
    for (const abi::InputEvent& event : frame_.turn.inputs) {
      if (event.port == port_ && event.timed_out == timed_out) ++total;
    }
    return total;
  }

  const detail::Frame& frame_;
  std::uint16_t port_;
  mutable std::uint32_t last_slot_ = 0;
  mutable std::size_t cursor_ = 0;
  mutable std::span<const abi::InputEvent> events_;
};

/// The federate's own controls.
class Context {
 public:
  explicit Context(detail::Frame& frame) : frame_(frame) {}

  /// Its number in its bank. A member with a key keeps it for life.
  [[nodiscard]] std::uint32_t index() const { return frame_.index; }
  /// The maxwait under which this tag was processed.
  [[nodiscard]] Duration maxwait() const { return frame_.turn.maxwait; }
  /// For later tags. It must lie in the range that the federation file gives.
  void set_maxwait(Duration maxwait) const { frame_.effects.maxwait = maxwait; }
  /// After this tag the timers stop and the outputs stay silent, so that nobody waits for them.
  void end_stream() const { frame_.effects.end_stream = true; }
  /// Asks the whole federation to stop.
  void request_stop() const { frame_.effects.request_stop = true; }

 private:
  detail::Frame& frame_;
};

}  // namespace tw
