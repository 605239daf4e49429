#pragma once

// Matches a handler's parameters to what its reaction declared. All of it happens at compile time.

#include <boost/mp11/algorithm.hpp>
#include <boost/mp11/list.hpp>
#include <type_traits>

#include "tagwarden/arguments.hpp"

namespace tw::detail {

namespace mp = boost::mp11;

template <class>
inline constexpr bool never = false;

template <class Method>
struct ParametersOf;
template <class Result, class Class, class... Parameters, bool Noexcept>
struct ParametersOf<Result (Class::*)(Parameters...) const noexcept(Noexcept)> {
  using type = mp::mp_list<Parameters...>;
};

enum class Cause : std::uint8_t { message, picture, tardy };

/// A reaction's declaration, as types. `Reads` and `Writes` list ports; `Message` is what an Event holds.
template <class StateType, class ParamsType, Cause ReactionCause, class MessageType, class ReadPorts,
          class WritePorts>
struct Signature {
  using State = StateType;
  using Params = ParamsType;
  static constexpr Cause cause = ReactionCause;
  using Message = MessageType;
  using Reads = ReadPorts;
  using Writes = WritePorts;

  template <class... Ports>
  using AndReads = Signature<State, Params, cause, Message, mp::mp_push_back<Reads, Ports...>, Writes>;
  template <class... Ports>
  using AndWrites = Signature<State, Params, cause, Message, Reads, mp::mp_push_back<Writes, Ports...>>;
};

/// The positions of a reaction's ports, in the order of its Signature.
struct Bound {
  std::vector<std::uint16_t> reads;
  std::vector<std::uint16_t> writes;
};

template <class Parameter, class T = std::remove_cvref_t<Parameter>>
struct IsReading : std::bool_constant<is_a<T, Reading> || is_a<T, WideReading>> {};
template <class Parameter, class T = std::remove_cvref_t<Parameter>>
struct IsWriting : std::bool_constant<is_a<T, Writer> || is_a<T, WideWriter> || is_a<T, Scheduler>> {};
template <class Parameter>
using Reads = IsReading<Parameter>;
template <class Parameter>
using Writes = IsWriting<Parameter>;

template <class S, class Wanted, std::size_t Nth>
Wanted make_reading(Frame& frame, const Bound& bound) {
  static_assert(Nth < mp::mp_size<typename S::Reads>::value, "name the input of each Reading in reads(...)");
  using Port = mp::mp_at_c<typename S::Reads, Nth>;
  using T = typename Port::Value;
  static_assert(std::is_same_v<Wanted, std::conditional_t<Port::wide, WideReading<T>, Reading<T>>>,
                "Reading and WideReading parameters must match the reaction's inputs, in order");
  const std::uint16_t port = bound.reads[Nth];
  if constexpr (Port::wide) {
    return {frame, port};
  } else {
    for (const abi::InputEvent& event : frame.turn.inputs) {
      if (event.port == port) return Wanted{&event};
    }
    return Wanted{nullptr};
  }
}

template <class S, class Wanted, std::size_t Nth>
Wanted make_writer(Frame& frame, const Bound& bound) {
  static_assert(Nth < mp::mp_size<typename S::Writes>::value, "name the port of each Writer in writes(...)");
  using Port = mp::mp_at_c<typename S::Writes, Nth>;
  using T = typename Port::Value;
  if constexpr (std::is_same_v<Wanted, Writer<T>> && !Port::wide) {
    return {frame, bound.writes[Nth], Port::role == Role::action};
  } else if constexpr (std::is_same_v<Wanted, Scheduler<T>> && Port::role == Role::action) {
    static_assert(S::cause != Cause::tardy, "a tardy handler's action is stamped at once: take a Writer");
    return {frame, bound.writes[Nth]};
  } else {
    static_assert(std::is_same_v<Wanted, WideWriter<T>> && Port::wide,
                  "Writer, WideWriter and Scheduler parameters must match writes(...), in order");
    return {frame, bound.writes[Nth]};
  }
}

template <class S, class Parameters, std::size_t Position>
decltype(auto) make_argument(Frame& frame, const Bound& bound) {
  using Parameter = mp::mp_at_c<Parameters, Position>;
  using Wanted = std::remove_cvref_t<Parameter>;
  using Earlier = mp::mp_take_c<Parameters, Position>;
  constexpr bool tardy = S::cause == Cause::tardy;

  if constexpr (std::is_same_v<Wanted, typename S::State>) {
    static_assert(std::is_lvalue_reference_v<Parameter>, "take the State by reference, or changes are lost");
    static_assert(!tardy || std::is_same_v<Parameter, const Wanted&>, "a tardy handler sees a const State");
    return static_cast<Parameter>(*static_cast<Wanted*>(frame.state));
  } else if constexpr (std::is_same_v<Wanted, typename S::Params>) {
    return *static_cast<const Wanted*>(frame.params);
  } else if constexpr (std::is_same_v<Wanted, Tag> && !tardy) {
    return Tag{frame.turn.tag};
  } else if constexpr (std::is_same_v<Wanted, Context> && !tardy) {
    return Context{frame};
  } else if constexpr (is_a<Wanted, Event>) {
    static_assert(S::cause == Cause::message && std::is_same_v<Wanted, Event<typename S::Message>>,
                  "an Event<T> comes from on(...) with one input or action that carries T");
    return Wanted{from_message<typename S::Message>(frame.payload), frame.turn.tag, frame.slot};
  } else if constexpr (is_a<Wanted, Tardy>) {
    static_assert(tardy && std::is_same_v<Wanted, Tardy<typename S::Message>>,
                  "a Tardy<T> comes from on_tardy(...) with an input that carries T");
    return Wanted{from_message<typename S::Message>(frame.payload), frame.intended, frame.turn.tag,
                  frame.slot};
  } else if constexpr (Reads<Parameter>::value) {
    return make_reading<S, Wanted, mp::mp_count_if<Earlier, Reads>::value>(frame, bound);
  } else if constexpr (Writes<Parameter>::value) {
    return make_writer<S, Wanted, mp::mp_count_if<Earlier, Writes>::value>(frame, bound);
  } else {
    static_assert(never<Parameter>, "this reaction cannot supply one of its handler's parameters");
  }
}

template <class S, class Handler>
void call_handler(Frame& frame, const Bound& bound) {
  using Parameters = typename ParametersOf<decltype(&Handler::operator())>::type;
  [&]<std::size_t... Position>(std::index_sequence<Position...>) {
    Handler{}(make_argument<S, Parameters, Position>(frame, bound)...);
  }
  (std::make_index_sequence<mp::mp_size<Parameters>::value>{});
}

}  // namespace tw::detail
