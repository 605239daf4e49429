#pragma once

// How a federate type declares its reactions: react.on(trigger).writes(ports).run(handler).

#include <vector>

#include "tagwarden/binding.hpp"

namespace tw {
namespace detail {

struct NoState {};
struct NoParams {};

struct Reaction {
  void (*handler)(Frame&, const Bound&) = nullptr;
  Bound bound;
  abi::ReactionInfo info;
  Cause cause = Cause::picture;
};

inline std::string wrong_phase(const abi::PortInfo& input) {
  return "a reaction that runs " + std::string{input.reply ? "before" : "after"} +
         " the replies cannot read the input '" + input.name + "'";
}

/// The reactions of one type, in declaration order, checked as they are added.
class ReactionList {
 public:
  explicit ReactionList(const Owner& owner) : owner_(owner) {}

  [[nodiscard]] std::uint16_t position_of(const Member& member) const {
    if (member.owner != &owner_) throw DeclarationError("a reaction names a port of another federate");
    return member.position;
  }

  void add(Reaction reaction) {
    const abi::TypeInfo& type = Registry::declared(owner_);
    const bool second = reaction.info.second_phase;
    for (const std::uint16_t input : reaction.bound.reads) {
      if (type.inputs[input].reply == second) continue;
      throw DeclarationError(wrong_phase(type.inputs[input]));
    }
    if (second && std::none_of(type.inputs.begin(), type.inputs.end(), [](auto& in) { return in.reply; })) {
      throw DeclarationError("a reaction runs after the replies, but there is no reply input");
    }
    (second ? written_second_ : written_first_) |= reaction.info.outputs;
    if (const abi::Mask both = written_first_ & written_second_) {
      throw DeclarationError("the output '" + type.outputs[std::countr_zero(both)].name +
                             "' is written both before and after the replies");
    }
    reactions_.push_back(std::move(reaction));
  }

  [[nodiscard]] const std::vector<Reaction>& all() const { return reactions_; }

 private:
  const Owner& owner_;
  std::vector<Reaction> reactions_;
  abi::Mask written_first_ = 0;
  abi::Mask written_second_ = 0;
};

template <class P>
concept InputPort = P::role == Role::input || P::role == Role::reply;
template <class P>
concept WritablePort = P::role == Role::output || P::role == Role::action;
template <class P>
concept Trigger = P::role != Role::output;

/// A reaction that lacks only its handler.
template <class S>
class [[nodiscard]] Draft {
 public:
  Draft(ReactionList& list, Reaction reaction) : list_(list), reaction_(std::move(reaction)) {}

  /// Inputs that the handler looks at, as Reading parameters in this order. They do not trigger it.
  template <InputPort... Ports>
  requires(S::cause !=
           Cause::tardy) Draft<typename S::template AndReads<Ports...>> reads(const Ports&... ports) && {
    (reaction_.bound.reads.push_back(list_.position_of(ports)), ...);
    return {list_, std::move(reaction_)};
  }

  /// Outputs and actions that the handler may write, as Writer parameters in this order.
  template <WritablePort... Ports>
  Draft<typename S::template AndWrites<Ports...>> writes(const Ports&... ports) && {
    static_assert(S::cause != Cause::tardy || ((Ports::role == Role::action) && ...),
                  "a tardy handler writes actions only");
    (add_write(ports, Ports::role == Role::action ? reaction_.info.actions : reaction_.info.outputs), ...);
    return {list_, std::move(reaction_)};
  }

  template <class Handler>
  void run(Handler) && {
    static_assert(std::is_empty_v<Handler> && std::is_default_constructible_v<Handler>,
                  "a handler is a lambda that captures nothing: keep what changes in State");
    reaction_.handler = &call_handler<S, Handler>;
    reaction_.cause = S::cause;
    list_.add(std::move(reaction_));
  }

 private:
  void add_write(const Member& port, abi::Mask& mask) {
    reaction_.bound.writes.push_back(list_.position_of(port));
    mask |= abi::bit(port.position);
  }

  ReactionList& list_;
  Reaction reaction_;
};

template <Role Wanted>
struct HasRole {
  template <class Port>
  using fn = std::bool_constant<Port::role == Wanted>;
};

}  // namespace detail

/// At a tag, the reactions to single inputs run first, message by message in source order. The others follow
/// in the order in which they were declared. A second phase does the same with the replies.
template <class StateType = detail::NoState, class ParamsType = detail::NoParams>
class Reactions {
  using Cause = detail::Cause;
  using Role = detail::Role;
  using None = boost::mp11::mp_list<>;
  template <Cause ReactionCause, class Message, class Reads = None>
  using Draft = detail::Draft<detail::Signature<StateType, ParamsType, ReactionCause, Message, Reads, None>>;

 public:
  using State = StateType;
  using Params = ParamsType;

  explicit Reactions(detail::ReactionList& list) : list_(list) {}

  /// Once for each message on an input, each value of an action, or each tick of a timer.
  template <detail::Trigger Port>
  auto on(const Port& trigger) {
    constexpr Cause cause = Port::role == Role::timer ? Cause::picture : Cause::message;
    detail::Reaction reaction{.info = {.second_phase = Port::role == Role::reply}};
    add_trigger(reaction, trigger);
    return Draft<cause, typename Port::Value>{list_, std::move(reaction)};
  }

  /// Once at each tag at which any of these is present. The inputs among them can be taken as Readings.
  template <detail::Trigger First, detail::Trigger... Rest>
  auto on_any(const First& first, const Rest&... rest) {
    static_assert(First::role != Role::reply && ((Rest::role != Role::reply) && ...),
                  "react to reply inputs with after_replies(...)");
    return on_picture<Role::input>(first, rest...);
  }

  /// The same in the second phase, where the reply inputs among them can be taken as Readings. Name the
  /// trigger of the request as well, and it runs even if no reply comes.
  template <detail::Trigger First, detail::Trigger... Rest>
  auto after_replies(const First& first, const Rest&... rest) {
    return on_picture<Role::reply>(first, rest...);
  }

  /// Once for each message that comes after its input was closed.
  template <detail::InputPort Port>
  auto on_tardy(const Port& input) {
    return Draft<Cause::tardy, typename Port::Value>{
        list_, {.info = {.tardy_inputs = abi::bit(list_.position_of(input))}}};
  }

 private:
  template <class Port>
  void add_trigger(detail::Reaction& reaction, const Port& port) const {
    abi::Triggers& triggers = reaction.info.triggers;
    abi::Mask& mask = detail::InputPort<Port>     ? triggers.inputs
                      : Port::role == Role::timer ? triggers.timers
                                                  : triggers.actions;
    mask |= abi::bit(list_.position_of(port));
  }

  template <Role Readable, class... Ports>
  auto on_picture(const Ports&... ports) {
    detail::Reaction reaction{.info = {.second_phase = Readable == Role::reply}};
    (add_trigger(reaction, ports), ...);
    ((Ports::role == Readable ? reaction.bound.reads.push_back(ports.position) : void()), ...);
    using Reads = boost::mp11::mp_copy_if_q<boost::mp11::mp_list<Ports...>, detail::HasRole<Readable>>;
    return Draft<Cause::picture, Nothing, Reads>{list_, std::move(reaction)};
  }

  detail::ReactionList& list_;
};

}  // namespace tw
