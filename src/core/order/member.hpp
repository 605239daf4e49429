#pragma once

// One federate as a shard holds it.

#include <algorithm>
#include <memory>
#include <optional>
#include <span>

#include "base/tags.hpp"
#include "history/haste.hpp"
#include "history/notes.hpp"
#include "model/shard_spec.hpp"
#include "model/triggers.hpp"
#include "order/actions.hpp"
#include "order/lower_bounds.hpp"
#include "order/message_queue.hpp"

namespace tw::order {

/// The receiving end of one connection. A punctual message touches only its first line of memory.
struct alignas(cache_line_bytes) Input {
  Tag known;  // Nothing more can be processed before this tag: the sender has promised so, or it timed out.
  MessageQueue queue;
  std::uint32_t slot = 0;
  std::uint16_t port = 0;
  bool reply = false;
  bool has_timed_out = false;
  Tag timed_out_until;
  /// The sender's first tick from there. One that is on time says itself that it has nothing between its
  /// ticks, and one that has timed out cannot.
  Tag tick_after_timeout;
  bool overtaken = false;  // Tardy messages from before `known` may be still to come.
  Channel channel = 0;
  std::uint32_t loop = none;  // Of the sender's port.
  Duration absent_after = forever;
  const Rhythm* rhythm = nullptr;

  /// It can bring nothing more on time before this tag. `known` may be earlier, since that also bounds what a
  /// tardy handler may yet cause.
  [[nodiscard]] Tag settled() const { return has_timed_out ? later(known, tick_after_timeout) : known; }
  [[nodiscard]] bool settled_before(Tag tag) const { return settled() >= tag; }
};

/// Spares a federate with many inputs a pass over all of them at each tag.
struct FanIn {
  static Tag next_tag_of(const Input& input) { return input.queue.next_tag(); }
  static Tag settled_of(const Input& input) { return input.settled(); }

  explicit FanIn(std::span<Input> inputs) : queued(inputs), settled(inputs) {}

  LowerBounds<Input, next_tag_of> queued;  // It must be told of each message.
  LowerBounds<Input, settled_of> settled;
};

struct TimedOut {
  std::uint32_t input = 0;
  Tag from;
  Tag until;

  [[nodiscard]] bool covers(Tag tag) const { return from <= tag && tag < until; }
};

struct Timer {
  Time next{};
  Duration period{};
};

struct Output {
  Tag frontier;  // The earliest tag at which it might still emit.
  Channel first_channel = 0;
  std::uint32_t width = 1;
  std::uint32_t loop = none;
};

/// What all federates of one type share.
struct MemberType {
  const abi::TypeInfo* info = nullptr;
  const abi::Type* code = nullptr;  // Null for an ingress port.
  abi::Kind kind = abi::Kind::federate;
  abi::Mask reply_inputs = 0;
  abi::Mask handled_tardy = 0;
  std::vector<OutputTriggers> outputs;
};

enum class Health : std::uint8_t {
  sound,
  dormant,  // A replay has not reached its snapshot yet.
  broken,   // Its code failed, so its state cannot be trusted. Only a fresh replay restores it.
};

struct alignas(cache_line_bytes) Member {
  explicit Member(Actions::Spares& spares) : actions(spares) {}

  Tag floor;  // The first tag that it could still start.
  Duration maxwait = forever;
  Duration shift{};  // Added to that for this host's clock. Its code never sees this.
  Duration lag{};
  std::span<Input> inputs;
  std::unique_ptr<FanIn> fan_in;  // Null if it has few.
  std::span<Timer> timers;
  std::span<Output> outputs;
  const MemberType* type = nullptr;
  std::unique_ptr<abi::Instance> instance;
  Health health = Health::sound;
  bool quarantined = false;
  bool ended = false;
  bool open = false;           // It is between the two phases of `open_tag`.
  bool gives_results = false;  // It is a sink, or has a budget.
  bool at_edge = false;        // No lease covers its steps. See model/edges.hpp.
  FederateId id = 0;
  std::uint32_t spun = 0;  // How much of the allowance for microsteps it has used at the time of `floor`.
  /// Timeouts whose tags it has not passed yet. An input may have several: the tick that one was for can be
  /// dropped.
  std::vector<TimedOut> timeouts;
  Actions actions;
  history::OpenTag open_tag;
  history::Haste haste;  // Under this leader.
  Time opened{};         // When the first event of the open tag arrived.

  [[nodiscard]] Duration patience() const { return shifted(maxwait, shift); }

  /// The tag that it will run next, as far as it knows.
  [[nodiscard]] Tag next_event() const {
    if (open) return open_tag.tag;
    Tag next = actions.next_tag();
    for (const Timer& timer : timers) next = earlier(next, Tag{timer.next});
    if (fan_in) return earlier(next, fan_in->queued.earliest());
    for (const Input& input : inputs) next = earlier(next, input.queue.next_tag());
    return next;
  }

  void schedule(Tag tag, const Action& action) { actions.add(tag, action); }

  /// Visits in source order the inputs whose next message is at `tag`, which is its next event.
  void each_input_at(Tag tag, const auto& visit) const {
    if (fan_in)
      return fan_in->queued.each_through(tag, [&](Input& input) {
        if (input.queue.next_tag() == tag) visit(input);
      });
    for (Input& input : inputs) {
      if (input.queue.next_tag() == tag) visit(input);
    }
  }

  /// Visits at least the inputs that are not settled past `tag`.
  void each_input_open_at(Tag tag, const auto& visit) const {
    if (!fan_in) {
      for (Input& input : inputs) {
        if (input.known <= tag) visit(input);
      }
    } else if (fan_in->settled.earliest() <= tag) {  // That search serves all the tags up to its answer.
      fan_in->settled.each_through(tag, visit);
    }
  }

  /// When the first of its events at `tag`, which is its next, came to be.
  [[nodiscard]] Time first_arrival(Tag tag) const {
    if (open) return opened;
    Time first = forever;
    for (const Timer& timer : timers) {
      if (Tag{timer.next} == tag) first = tag.time;
    }
    // A reply may be the event that starts the tag, so look past this phase's inputs.
    each_input_at(tag, [&](const Input& input) { first = std::min(first, input.queue.front().arrived); });
    for (auto action = actions.lower_bound(tag); action != actions.end() && action->first == tag; ++action)
      first = std::min(first, action->second.scheduled);
    return first;
  }

  /// What `input.known` must reach before the next phase of `event` can run.
  [[nodiscard]] Tag needed(const Input& input, Tag event) const {
    return input.reply == open ? event.next() : event;
  }

  /// The input does not close a cycle that goes through this federate.
  [[nodiscard]] bool is_from_outside(const Input& input) const {
    return input.loop == none || std::ranges::count(outputs, input.loop, &Output::loop) == 0;
  }

  /// It is past the tags before this one, as far as that output goes.
  [[nodiscard]] Tag first_writable(std::size_t output) const {
    return open && type->outputs[output].second_phase ? open_tag.tag : floor;
  }

  void time_out(const TimedOut& range) {
    Input& input = inputs[range.input];
    input.has_timed_out = true;
    input.timed_out_until = range.until;
    input.tick_after_timeout = later(input.tick_after_timeout, input.rhythm->next_from(range.until));
    if (timeouts.empty() || timeouts.back().input <= range.input) return timeouts.push_back(range);
    timeouts.insert(std::ranges::upper_bound(timeouts, range.input, std::less{}, &TimedOut::input), range);
  }

  [[nodiscard]] std::uint32_t position_of(const Input& input) const {
    return static_cast<std::uint32_t>(&input - inputs.data());
  }

  [[nodiscard]] bool timed_out(const Input& input, Tag tag) const {
    const auto own = std::ranges::equal_range(timeouts, position_of(input), std::less{}, &TimedOut::input);
    return std::ranges::any_of(own, [tag](const TimedOut& range) { return range.covers(tag); });
  }

  /// A message before this tag is tardy.
  [[nodiscard]] Tag closed_until(const Input& input) const {
    return std::max(input.timed_out_until, input.reply && open ? open_tag.tag : floor);
  }
};

}  // namespace tw::order
