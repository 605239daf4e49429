#pragma once

// Runs one federate or sink with no cluster, clock or disk, under any test framework.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tagwarden/module.hpp"

namespace tw::testing {

/// What the federation file would say about the instance.
template <class Params>
struct Setup {
  Params params{};
  std::uint32_t index = 0;
  std::map<std::string, std::uint32_t> widths;  // Of wide ports, by name. The default is 1.
  Duration maxwait = forever;
};

namespace detail {

using namespace tw::detail;

/// Owns what an abi::Identity views.
struct Casting {
  template <class Params>
  Casting(const abi::TypeInfo& type, const Setup<Params>& setup)
      : name(type.name + "[" + std::to_string(setup.index) + "]"),
        index(setup.index),
        params(to_bytes(setup.params)) {
    auto unused = setup.widths;
    const auto width_of = [&](const abi::PortInfo& port) {
      return port.wide && unused.erase(port.name) == 1 ? setup.widths.at(port.name) : 1;
    };
    for (const abi::PortInfo& port : type.inputs) input_widths.push_back(width_of(port));
    for (const abi::PortInfo& port : type.outputs) output_widths.push_back(width_of(port));
    if (!unused.empty()) throw std::invalid_argument("no wide port is named " + unused.begin()->first);
  }

  [[nodiscard]] abi::Identity identity() const { return {name, index, params, input_widths, output_widths}; }

  std::string name;
  std::uint32_t index;
  Bytes params;
  std::vector<std::uint32_t> input_widths;
  std::vector<std::uint32_t> output_widths;
};

}  // namespace detail

/// Drives one federate. Stage inputs with `send` and `time_out`, in source order, then call `step`.
/// After every tag the state is saved and loaded into a fresh instance, as after a crash.
template <class T>
class Rig {
  using Type = detail::FederateType<T>;

 public:
  using State = typename Type::State;

  explicit Rig(const Setup<typename Type::Params>& setup = {})
      : casting_(type_->info(), setup),
        instance_(type_->create(casting_.identity())),
        maxwait_(setup.maxwait) {
    for (const abi::TimerInfo& timer : type_->info().timers) next_ticks_.push_back(timer.offset);
  }

  /// The type's ports, as in `rig.send(rig->lidar, scan)`.
  const T* operator->() const { return &type_->prototype(); }

  template <detail::InputPort Port>
  void send(const Port& input, const typename Port::Value& value, std::uint32_t slot = 0) {
    stage({input.position, false, slot, to_bytes(value)});
  }

  template <detail::InputPort Port>
  void time_out(const Port& input, std::uint32_t slot = 0) {
    stage({input.position, true, slot, {}});
  }

  /// Processes the timers and actions due before `tag`, and then `tag` itself with the staged inputs.
  void step(Tag tag) {
    if (last_ && tag <= *last_) throw std::invalid_argument("each step needs a later tag than the last");
    for (Tag due = next_event(); due < tag; due = next_event()) process(due, {});
    process(tag, std::exchange(staged_, {}));
  }

  void step(Time time) { step(Tag{time}); }

  /// Runs the tardy handler. Its actions come at the next microstep.
  template <detail::InputPort Port>
  void send_tardy(const Port& input, const typename Port::Value& value, Tag intended,
                  std::uint32_t slot = 0) {
    if (!last_ || intended > *last_)
      throw std::invalid_argument("a tardy message is for a tag already passed");
    abi::Effects effects;
    instance_->on_tardy({input.position, slot, intended, *last_, to_bytes(value)}, effects);
    apply(effects);
  }

  /// Everything that the output has emitted so far.
  template <class Value, bool Wide>
  [[nodiscard]] std::vector<Event<Value>> written(
      const detail::Port<Value, detail::Role::output, Wide>& output) const {
    std::vector<Event<Value>> events;
    for (const auto& [port, event] : written_) {
      if (port == output.position) events.push_back({from_bytes<Value>(*event), event.tag, event.slot});
    }
    return events;
  }

  /// What the output emitted at the last tag, if anything.
  template <class Value, bool Wide>
  [[nodiscard]] std::optional<Value> output(const detail::Port<Value, detail::Role::output, Wide>& output,
                                            std::uint32_t slot = 0) const {
    for (auto it = written_.rbegin(); it != written_.rend() && it->second.tag == last_; ++it) {
      if (it->first == output.position && it->second.slot == slot) return from_bytes<Value>(*it->second);
    }
    return std::nullopt;
  }

  [[nodiscard]] State state() const { return from_bytes<State>(snapshot()); }

  /// Replaces the state, with one of an older version to test a migration.
  template <class Saved>
  void load(const Saved& state, std::uint32_t version) {
    instance_->load(to_bytes(state), version);
  }

  [[nodiscard]] Duration maxwait() const { return maxwait_; }
  [[nodiscard]] bool ended() const { return ended_; }
  [[nodiscard]] bool stop_requested() const { return stop_requested_; }

 private:
  struct Staged {
    std::uint16_t port;
    bool timed_out;
    std::uint32_t slot;
    Bytes payload;
  };

  void stage(Staged input) {
    if (input.slot >= casting_.input_widths[input.port]) throw std::invalid_argument("no such slot");
    for (const Staged& earlier : staged_) {
      if (earlier.port == input.port && earlier.slot == input.slot) {
        throw std::invalid_argument("stage each slot of an input once");
      }
    }
    staged_.push_back(std::move(input));
  }

  [[nodiscard]] Tag next_event() const {
    Tag next = actions_.empty() ? Tag::never() : actions_.begin()->first;
    for (const Time tick : next_ticks_) next = std::min(next, Tag{tick});
    return next;
  }

  abi::Mask fire_timers(Tag tag) {
    abi::Mask fired = 0;
    for (std::size_t i = 0; i < next_ticks_.size(); ++i) {
      if (Tag{next_ticks_[i]} != tag) continue;
      const Duration period = type_->info().timers[i].period;
      next_ticks_[i] = period == Duration{} ? forever : later_by(tag.time, period);
      fired |= abi::bit(i);
    }
    return fired;
  }

  void process(Tag tag, const std::vector<Staged>& inputs) {
    last_ = tag;
    abi::Turn turn{.tag = tag, .fired = {.timers = fire_timers(tag)}, .maxwait = maxwait_};
    std::vector<abi::ActionEvent> actions;
    for (const auto& [action, payload] : actions_[tag]) {
      actions.push_back({action, payload});
      turn.fired.actions |= abi::bit(action);
    }
    turn.actions = actions;

    abi::Effects effects;
    for (const bool second_phase : {false, true}) {
      std::vector<abi::InputEvent> events;
      for (const Staged& input : inputs) {
        if (type_->info().inputs[input.port].reply != second_phase) continue;
        events.push_back({input.port, input.timed_out, input.slot, input.payload});
        if (!input.timed_out) turn.fired.inputs |= abi::bit(input.port);
      }
      turn.second_phase = second_phase;
      turn.inputs = events;
      instance_->react(turn, effects);
      turn.actions = {};
    }
    actions_.erase(tag);
    apply(effects);

    const Bytes saved = snapshot();
    instance_ = type_->create(casting_.identity());
    instance_->load(saved, type_->info().state_version);
  }

  void apply(const abi::Effects& effects) {
    for (const abi::Effects::Write& write : effects.writes) {
      Bytes payload = copy_of(effects.payload(write));
      if (write.action) {
        const Tag due = write.delay == Duration{} ? last_->next() : last_->after(write.delay);
        actions_[due].emplace_back(write.port, std::move(payload));
      } else if (!ended_) {
        written_.emplace_back(write.port, Event<Bytes>{std::move(payload), *last_, write.slot});
      }
    }
    maxwait_ = effects.maxwait.value_or(maxwait_);
    stop_requested_ |= effects.request_stop;
    ended_ |= effects.end_stream;
    if (ended_) next_ticks_.clear();
  }

  [[nodiscard]] Bytes snapshot() const {
    Bytes saved;
    instance_->save(saved);
    return saved;
  }

  std::shared_ptr<const Type> type_ = std::make_shared<Type>();
  detail::Casting casting_;
  std::unique_ptr<abi::Instance> instance_;
  std::vector<Staged> staged_;
  std::vector<Time> next_ticks_;
  std::map<Tag, std::vector<std::pair<std::uint16_t, Bytes>>> actions_;
  std::vector<std::pair<std::uint16_t, Event<Bytes>>> written_;
  std::optional<Tag> last_;
  Duration maxwait_;
  bool ended_ = false;
  bool stop_requested_ = false;
};

/// Drives one sink.
template <class T>
class SinkRig {
  using Instance = detail::SinkInstance<T>;

 public:
  explicit SinkRig(const Setup<typename Instance::Params>& setup = {}) {
    instance_.open(detail::Casting{detail::SinkType<T>{}.info(), setup}.identity());
  }

  /// The sink itself, with its ports and members.
  T* operator->() { return &instance_.sink(); }

  /// `how` gives the tag, slot, lag and flags.
  template <detail::InputPort Port>
  void deliver(const Port& input, const typename Port::Value& value, abi::Delivery how = {}) {
    const Bytes payload = to_bytes(value);
    how.port = input.position;
    how.payload = payload;
    instance_.deliver(how);
  }

 private:
  Instance instance_;
};

}  // namespace tw::testing
