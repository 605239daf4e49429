#pragma once

// One federate as a shard holds it.

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <queue>
#include <span>

#include "base/tags.hpp"
#include "history/lowered_maxwait.hpp"
#include "history/notes.hpp"
#include "history/room.hpp"
#include "model/shard_spec.hpp"
#include "model/triggers.hpp"
#include "order/latecomers.hpp"
#include "order/lower_bounds.hpp"
#include "order/message_queue.hpp"

namespace tw::order {

/// The receiving end of one connection.
struct alignas(cache_line_bytes) Input {
  Tag known;  // Nothing more can be processed before this tag: the sender has promised so, or it timed out.
  MessageQueue queue;
  Tag timed_out_until;
  std::uint32_t slot = 0;
  std::uint16_t port = 0;
  bool reply = false;
  bool overtaken = false;  // Tardy messages from before `known` may be still to come.
  Channel channel = 0;
  std::uint32_t loop = none;  // Of the sender's port.
  Duration absent_after = forever;
  const Rhythm* rhythm = nullptr;

  [[nodiscard]] bool is_silent_since_timeout() const {
    return timed_out_until > Tag{} && known == timed_out_until;
  }

  /// Whether it can bring nothing more before `tag`. A sender that is on time says so itself. One that has
  /// timed out cannot, but has nothing between its ticks. That does not raise `known`, which also bounds what
  /// a tardy handler may yet cause.
  [[nodiscard]] bool settled_before(Tag tag) const {
    if (known >= tag) return true;
    // The second phase is a replier's one chance to get past an early closing.
    if (reply && is_silent_since_timeout() && tag == known.next()) return false;
    return timed_out_until > Tag{} && rhythm->next_from(known) >= tag;
  }
};

/// Spares a federate with many inputs a pass over all of them at each tag.
struct FanIn {
  static Tag next_tag_of(const Input& input) { return input.queue.next_tag(); }
  static Tag known_of(const Input& input) { return input.known; }

  explicit FanIn(std::span<Input> inputs) : queued(inputs), known(inputs) {}

  LowerBounds<Input, next_tag_of> queued;  // It must be told of each message.
  LowerBounds<Input, known_of> known;
};

struct TimedOut {
  std::uint32_t input = 0;
  Tag from;
  Tag until;
};

struct Timer {
  Time next{};
  Duration period{};
};

struct Action {
  std::uint16_t action = 0;
  Time scheduled{};
  Bytes payload;
  history::ScheduledBy by = history::ScheduledBy::reaction;

  [[nodiscard]] bool is_stamped() const { return by == history::ScheduledBy::tardy_handler; }
};

using history::ActionLoad;

/// The steps for a burst of tardy messages must not use up anybody's microsteps.
inline Tag uncrowded(Tag stamp) {
  constexpr std::uint32_t most_at_one_time = 1000;
  return stamp.microstep <= most_at_one_time ? stamp : Tag{stamp.time + Duration{1}};
}

/// The time before a tenure's last tag that is kept for them. It holds a million.
inline constexpr Duration room_for_last_stamps = std::chrono::microseconds{1};

struct Output {
  Tag frontier;  // The earliest tag at which it might still emit.
  Channel first_channel = 0;
  std::uint32_t width = 1;
  std::uint32_t loop = none;
};

/// What all federates of one type share.
struct MemberType {
  const abi::TypeInfo* info = nullptr;
  const abi::Type* code = nullptr;  // The catalog's, if it runs any of them. See State.
  abi::Kind kind = abi::Kind::federate;
  bool logs_state = false;  // With its steps, as a Python federate does. See state_log.hpp.
  bool has_actions = false;
  bool has_several_actions = false;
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
  static constexpr std::size_t hot_lines = 4;

  Tag floor;  // The first tag that it could still start.
  Duration maxwait = forever;
  Duration shift{};  // Added to that for this host's clock. Its code never sees this.
  Duration lag{};
  Duration latest_start{};  // The plan's, or its shortest `absent_after`.
  std::span<Input> inputs;
  std::unique_ptr<FanIn> fan_in;  // Null if it has few.
  std::span<Timer> timers;
  std::span<Output> outputs;
  const MemberType* type = nullptr;
  std::unique_ptr<abi::Instance> instance;
  Health health = Health::sound;
  bool quarantined = false;
  bool ended = false;
  bool vacant = false;  // It is signed off, and has made its last step.
  bool seated = false;
  bool reads_seats = false;      // See Vacancies.
  bool open = false;             // It is between the two phases of `open_tag`.
  bool gives_results = false;    // It is a sink, or has a budget.
  bool awaits_settings = false;  // It is in the shard's SettingsHold.
  bool may_switch = false;       // It has no instance, or its schedule has another binding.
  bool awaits_code = false;      // Its next tag belongs to a module that is not at hand.
  // These four repeat the plan and its tenure, which are far away in memory.
  bool is_in_pool = false;
  bool is_in_epilogue = false;  // Or its last tenure ended with one.
  bool client_tags = false;
  bool presence_waits = false;
  FederateId id = 0;
  std::uint32_t spun = 0;  // How much of the allowance for microsteps it has used at the time of `floor`.
  std::multimap<Tag, Action> actions;
  /// Timeouts whose tags it has not passed yet. An input may have several: the tick that one was for can be
  /// dropped.
  std::vector<TimedOut> timeouts;
  Latecomers latecomers;
  // Every step reads the fields up to here, and only some steps read the rest.
  history::Beat beat;               // If it gives results.
  history::LoweredMaxwait lowered;  // Under this leader.
  ActionLoad own_actions;
  ActionLoad stamped_actions;  // The runtime chooses their pace, so they count against no limit of its own.
  /// The tags in `actions`, for each of its type's actions, if it has several.
  std::vector<std::priority_queue<Tag, std::vector<Tag>, std::greater<>>> action_tags;
  history::OpenTag open_tag;
  Time opened{};  // When the first event of the open tag arrived.
  Tag last_stamp;
  Tag timed_out_until;  // The furthest of its inputs.
  // These five are for a federate in a seat.
  Tag vacated_at{Time::min()};  // The last step of the latest tenure that is over.
  Tag first_tag;                // Of its tenure. A former spare keeps it too.
  Tag first_sent;               // As in history::Tenure.
  Tag last_tag = Tag::never();  // From its sign-off until it has made a step there.
  Time signed_off_at{};
  history::Missed missed;
  const abi::Type* code = nullptr;  // Of its instance.

  /// See leaving.hpp.
  [[nodiscard]] bool is_leaving() const { return seated && last_tag != Tag::never(); }
  [[nodiscard]] bool ends_at(Tag tag) const { return is_leaving() && tag == last_tag; }
  [[nodiscard]] Tag last_stamps_from() const { return Tag{last_tag.time - room_for_last_stamps}; }

  /// A message for that tag came too late for a past holder. It is tardy, but no handler may see it.
  [[nodiscard]] bool is_past_holders(Tag due) const { return due <= vacated_at; }

  [[nodiscard]] Duration patience() const { return shifted(maxwait, shift); }

  /// The tag that it will run next, as far as it knows.
  [[nodiscard]] Tag next_event() const {
    if (open) return open_tag.tag;
    Tag next = actions.empty() ? Tag::never() : actions.begin()->first;
    if (seated && vacant) return Tag::never();
    if (seated) next = earlier(next, last_tag);
    for (const Timer& timer : timers) next = earlier(next, Tag{timer.next});
    if (fan_in) return earlier(next, fan_in->queued.earliest());
    for (const Input& input : inputs) next = earlier(next, input.queue.next_tag());
    return next;
  }

  ActionLoad& load_of(const Action& action) { return action.is_stamped() ? stamped_actions : own_actions; }

  void schedule(Tag tag, Action action) {
    if (action.is_stamped()) last_stamp = std::max(last_stamp, tag);
    ++load_of(action).count;
    load_of(action).bytes += action.payload.size();
    if (type->has_several_actions) {
      if (action.action >= action_tags.size()) action_tags.resize(action.action + 1U);
      action_tags[action.action].push(tag);
    }
    actions.emplace(tag, std::move(action));
  }

  /// The earliest tag at which one of those actions is scheduled.
  [[nodiscard]] Tag next_action(abi::Mask which) const {
    if (!type->has_several_actions && which != 0 && !actions.empty()) return actions.begin()->first;
    Tag next = Tag::never();
    for (std::size_t action = 0; action < action_tags.size(); ++action) {
      if ((which & abi::bit(action)) != 0 && !action_tags[action].empty())
        next = earlier(next, action_tags[action].top());
    }
    return next;
  }

  void drop_actions_through(Tag tag) {
    for (; !actions.empty() && actions.begin()->first <= tag; actions.erase(actions.begin())) {
      const Action& action = actions.begin()->second;
      if (type->has_several_actions) action_tags[action.action].pop();
      --load_of(action).count;
      load_of(action).bytes -= action.payload.size();
    }
  }

  /// For those that an earlier format saved. Any that is due may have been stamped.
  void sort_out_unknown_actions(Time now) {
    using enum history::ScheduledBy;
    for (auto& [tag, action] : actions) {
      if (action.by != unknown) continue;
      action.by = tag.time > now ? reaction : tardy_handler;
      if (!action.is_stamped()) continue;
      last_stamp = std::max(last_stamp, tag);
      own_actions = {own_actions.count - 1, own_actions.bytes - action.payload.size()};
      stamped_actions = {stamped_actions.count + 1, stamped_actions.bytes + action.payload.size()};
    }
  }

  /// No tardy handler's action gets an earlier tag than this from now on. An output that it can trigger has
  /// promised no more than the tag after what was closed.
  [[nodiscard]] Tag first_stamp() const {
    const Tag past_closed = std::max(floor, timed_out_until).next();
    // After a takeover, `last_stamp` is only a bound.
    if (is_leaving()) return std::max(past_closed, std::min(last_stamp, last_stamps_from()));
    return uncrowded(std::max(past_closed, last_stamp));
  }

  /// Visits in source order at least the inputs that have a message at `tag`, or have timed out.
  void each_input_at(Tag tag, const auto& visit) const {
    if (!fan_in) {
      for (Input& input : inputs) visit(input);
      return;
    }
    std::uint32_t unvisited = 0;
    auto range = timeouts.begin();
    const auto visit_timed_out_before = [&](std::size_t position) {
      for (; range != timeouts.end() && range->input < position; ++range) {
        if (range->input >= unvisited) visit(inputs[range->input]);
        unvisited = std::max(unvisited, range->input + 1);
      }
    };
    fan_in->queued.each_through(tag, [&](Input& input) {
      visit_timed_out_before(position_of(input));
      visit(input);
      unvisited = position_of(input) + 1;
    });
    visit_timed_out_before(inputs.size());
  }

  /// Visits at least the inputs that are not known past `tag`.
  void each_input_open_at(Tag tag, const auto& visit) const {
    if (fan_in) return fan_in->known.each_through(tag, visit);
    for (Input& input : inputs) visit(input);
  }

  /// When the first of its events at `tag`, which is its next, came to be.
  [[nodiscard]] Time first_arrival(Tag tag) const {
    if (open) return opened;
    Time first = forever;
    if (seated && tag == last_tag) [[unlikely]]
      first = signed_off_at;
    for (const Timer& timer : timers) {
      if (Tag{timer.next} == tag) first = tag.time;
    }
    // A reply may be the event that starts the tag, so look past this phase's inputs.
    each_input_at(tag, [&](const Input& input) {
      if (input.queue.next_tag() == tag) first = std::min(first, input.queue.front().arrived);
    });
    const auto [begin, end] = actions.equal_range(tag);
    for (auto action = begin; action != end; ++action) first = std::min(first, action->second.scheduled);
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
    inputs[range.input].timed_out_until = range.until;
    timed_out_until = std::max(timed_out_until, range.until);
    if (timeouts.empty() || timeouts.back().input <= range.input) return timeouts.push_back(range);
    timeouts.insert(std::ranges::upper_bound(timeouts, range.input, std::less{}, &TimedOut::input), range);
  }

  [[nodiscard]] std::uint32_t position_of(const Input& input) const {
    return static_cast<std::uint32_t>(&input - inputs.data());
  }

  [[nodiscard]] bool timed_out(const Input& input, Tag tag) const {
    if (tag >= input.timed_out_until) [[likely]]
      return false;
    const auto own = std::ranges::equal_range(timeouts, position_of(input), std::less{}, &TimedOut::input);
    return std::ranges::any_of(
        own, [tag](const TimedOut& range) { return range.from <= tag && tag < range.until; });
  }

  /// For a message that waits. One that came before the timeout is on time, however far the input was closed
  /// after it.
  [[nodiscard]] bool was_tardy(const Input& input, Tag tag) const {
    return tag < (input.reply && open ? open_tag.tag : floor) || timed_out(input, tag);
  }

  /// A message before this tag is tardy.
  [[nodiscard]] Tag closed_until(const Input& input) const {
    return std::max(input.timed_out_until, input.reply && open ? open_tag.tag : floor);
  }
};

}  // namespace tw::order
