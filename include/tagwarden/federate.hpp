#pragma once

// A federate: a deterministic state machine. docs/sdk.md is the manual.

#include <memory>
#include <string>
#include <vector>

#include "tagwarden/definition.hpp"
#include "tagwarden/presence.hpp"

namespace tw {

/// The base of a federate type. One object of the type describes all its instances, so it holds only ports,
/// timers and actions, and has:
///
///     void declare(tw::Reactions<State, Params>& react) const;         // Params and State may be left out.
///     State initial(const Params&, const tw::Self&) const;             // Optional; else State{}.
///     void follow_widths(State&, const tw::Self&) const;               // If `initial` reads a width.
///     static constexpr std::uint32_t state_version = 2;                // Optional; else 1.
///     static State migrate(std::uint32_t version, tw::ByteView saved); // Optional; for older versions.
struct Federate : detail::Owner, detail::FederateHooks {};

namespace detail {

/// A type's reactions, sorted by what runs them. All its instances share one.
class Dispatch {
 public:
  Dispatch() = default;

  Dispatch(const std::vector<Reaction>& reactions, std::size_t inputs)
      : on_input_(inputs), on_tardy_(inputs) {
    for (const Reaction& reaction : reactions) {
      if (reaction.cause == Cause::tardy) {
        on_tardy_[std::countr_zero(reaction.info.tardy_inputs)].push_back(reaction);
      } else if (reaction.cause == Cause::message && reaction.info.triggers.inputs != 0) {
        on_input_[std::countr_zero(reaction.info.triggers.inputs)].push_back(reaction);
      } else {
        on_picture_[reaction.info.second_phase ? 1 : 0].push_back(reaction);
      }
    }
  }

  void react(Frame& frame) const {
    const abi::Turn& turn = frame.turn;
    for (const abi::InputEvent& event : turn.inputs) {
      if (event.timed_out) continue;
      frame.slot = event.slot;
      frame.payload = event.payload;
      for (const Reaction& reaction : on_input_[event.port]) reaction.handler(frame, reaction.bound);
    }
    for (const Reaction& reaction : on_picture_[turn.second_phase ? 1 : 0]) {
      const abi::Triggers& wanted = reaction.info.triggers;
      if (reaction.cause == Cause::message) {
        react_to_actions(frame, reaction);
      } else if (((wanted.inputs & turn.fired.inputs) | (wanted.timers & turn.fired.timers) |
                  (wanted.actions & turn.fired.actions)) != 0) {
        reaction.handler(frame, reaction.bound);
      }
    }
  }

  void on_tardy(Frame& frame, std::uint16_t input) const {
    for (const Reaction& reaction : on_tardy_[input]) reaction.handler(frame, reaction.bound);
  }

 private:
  static void react_to_actions(Frame& frame, const Reaction& reaction) {
    for (const abi::ActionEvent& event : frame.turn.actions) {
      if (abi::bit(event.action) != reaction.info.triggers.actions) continue;
      frame.slot = 0;
      frame.payload = event.payload;
      reaction.handler(frame, reaction.bound);
    }
  }

  std::vector<std::vector<Reaction>> on_input_;
  std::vector<std::vector<Reaction>> on_tardy_;
  std::array<std::vector<Reaction>, 2> on_picture_;  // By phase.
};

inline std::unique_ptr<Slots> slots_for(const abi::TypeInfo& type, const abi::Identity& identity) {
  const auto is_wide = [](const abi::PortInfo& port) { return port.wide; };
  if (std::ranges::none_of(type.inputs, is_wide) && std::ranges::none_of(type.outputs, is_wide))
    return nullptr;
  auto slots = std::make_unique<Slots>();
  slots->input_widths.assign(identity.input_widths.begin(), identity.input_widths.end());
  slots->input_widths.resize(type.inputs.size());
  for (const std::uint32_t width : identity.output_widths) slots->written_in.emplace_back(width);
  slots->written_in.resize(type.outputs.size());
  return slots;
}

[[noreturn]] inline void refuse_state(const abi::TypeInfo& type, std::uint32_t version) {
  throw DecodeError("the saved state of " + type.name + " has version " + std::to_string(version) +
                    ", but the code has version " + std::to_string(type.state_version) +
                    (version < type.state_version ? " and no migrate()" : ""));
}

/// Instances keep their type alive, so a Catalog may go before they do.
template <class T>
class FederateType final : public abi::Type, public std::enable_shared_from_this<FederateType<T>> {
  using Declared = std::remove_reference_t<mp::mp_front<typename ParametersOf<decltype(&T::declare)>::type>>;

 public:
  using State = typename Declared::State;
  using Params = typename Declared::Params;

  FederateType() : info_(describe_type<T, Params>(prototype_, abi::Kind::federate)) {
    static_assert(
        !requires { typename T::Params; } || !std::is_same_v<Params, NoParams>,
        "a type with Params declares tw::Reactions<State, Params>");
    if constexpr (requires { T::state_version; }) info_.state_version = T::state_version;
    ReactionList list{prototype_};
    Declared react{list};
    prototype().declare(react);
    for (const Reaction& reaction : list.all()) info_.reactions.push_back(reaction.info);
    dispatch_ = {list.all(), info_.inputs.size()};
  }

  [[nodiscard]] const abi::TypeInfo& info() const override { return info_; }
  [[nodiscard]] const T& prototype() const { return prototype_; }

  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    return std::make_unique<Instance>(this->shared_from_this(), identity);
  }

 private:
  class Instance final : public abi::Instance, public abi::WidthFollower {
   public:
    Instance(std::shared_ptr<const FederateType> type, const abi::Identity& identity)
        : type_(std::move(type)),
          slots_(slots_for(type_->info_, identity)),
          index_(identity.index),
          params_(from_bytes<Params>(identity.params)),
          state_(type_->initial_state(params_, Self{identity})) {}

    void react(const abi::Turn& turn, abi::Effects& effects) override {
      if (slots_) ++slots_->turn;
      Frame frame{type_->info_, turn, effects, &state_, &params_, slots_.get(), index_};
      type_->dispatch_.react(frame);
    }

    void on_tardy(const abi::TardyEvent& event, abi::Effects& effects) const override {
      const abi::Turn turn{.tag = event.delivered};
      // The binding gives a tardy handler only a const reference to the state.
      Frame frame{type_->info_, turn, effects, const_cast<State*>(&state_), &params_, slots_.get(), index_};
      frame.slot = event.slot;
      frame.payload = event.payload;
      frame.intended = event.intended;
      type_->dispatch_.on_tardy(frame, event.port);
    }

    void save(Bytes& out) const override { encode(out, state_); }
    void load(ByteView state, std::uint32_t version) override {
      // A State may be larger than the stack. With make_unique it would pass through there.
      const std::unique_ptr<State> loaded{new State(type_->restore(state, version))};
      state_ = std::move(*loaded);
    }
    bool follow_widths(const abi::Identity& identity) override {
      if constexpr (has_follow_widths<T>) type_->follow_widths(state_, params_, Self{identity});
      return has_follow_widths<T>;
    }
    void deliver(const abi::Delivery&) override { throw std::logic_error("a federate is not a sink"); }

   private:
    std::shared_ptr<const FederateType> type_;
    std::unique_ptr<Slots> slots_;
    std::uint32_t index_;
    [[no_unique_address]] Params params_;
    State state_;
  };

  State initial_state(const Params& params, const Self& self) const {
    if constexpr (has_initial<T>) {
      return call_hook(initial_hook, prototype_, params, self);
    } else {
      return State{};
    }
  }

  void follow_widths(State& state, const Params& params,
                     const Self& self) const requires has_follow_widths<T> {
    if constexpr (requires { prototype_.follow_widths(state, params, self); }) {
      prototype_.follow_widths(state, params, self);
    } else {
      static_assert(
          requires { prototype_.follow_widths(state, self); },
          "follow_widths is a hook: it is public and const, and takes (State&, const tw::Self&) or (State&, "
          "const Params&, const tw::Self&)");
      prototype_.follow_widths(state, self);
    }
  }

  State restore(ByteView saved, std::uint32_t version) const {
    if (version == info_.state_version) return from_bytes<State>(saved);
    if constexpr (has_migrate<T>) {
      static_assert(
          requires { T::migrate(version, saved); },
          "migrate is a hook: it is public and static, and one from a second base class needs `using "
          "Base::migrate;`");
      if (version < info_.state_version) return T::migrate(version, saved);
    }
    refuse_state(info_, version);
  }

  T prototype_;
  abi::TypeInfo info_;
  Dispatch dispatch_;
};

}  // namespace detail
}  // namespace tw
