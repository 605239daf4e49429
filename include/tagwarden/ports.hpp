#pragma once

// Ports, timers and actions: members that register with their owner, so that a class reads as its interface.

#include <algorithm>
#include <stdexcept>
#include <string>
#include <string_view>

#include "tagwarden/abi.hpp"
#include "tagwarden/facts.hpp"

namespace tw {

/// A type's declaration breaks a rule. Its module is refused.
struct DeclarationError : std::logic_error {
  using std::logic_error::logic_error;
};

/// The value of a message or action that only says "now".
struct Nothing {};

namespace detail {

enum class Role : std::uint8_t { input, reply, output, action, timer };

/// Collects the ports of one federate type or sink.
class Owner {
 public:
  Owner() = default;
  Owner(const Owner&) = delete;
  Owner& operator=(const Owner&) = delete;

 private:
  friend struct Registry;
  abi::TypeInfo declared_;
  PortMeanings meanings_;
  std::map<std::string, void (*)(Facts&, const std::string&)> fact_finders_;  // By port.
};

/// Keeps the bookkeeping out of the names that users inherit.
struct Registry {
  static const abi::TypeInfo& declared(const Owner& owner) { return owner.declared_; }

  static const PortMeanings& meanings(const Owner& owner) { return owner.meanings_; }

  static void add_port_facts(const Owner& owner, Facts& facts) {
    for (const auto& [port, find] : owner.fact_finders_) find(facts, port);
  }

  template <class T>
  static std::uint16_t add(Owner& owner, Role role, abi::PortInfo port) {
    add_meanings<T>(owner.meanings_[port.name]);
    owner.fact_finders_[port.name] = add_facts<T>;
    return add(owner, role, std::move(port));
  }

  static std::uint16_t add(Owner& owner, Role role, abi::PortInfo port) {
    abi::TypeInfo& type = owner.declared_;
    if (role == Role::output) return add(type, type.outputs, "outputs", std::move(port));
    if (role == Role::action) return add(type, type.actions, "actions", std::move(port));
    return add(type, type.inputs, "inputs", std::move(port));
  }

  static std::uint16_t add(Owner& owner, abi::TimerInfo timer) {
    if (timer.offset < Duration{} || timer.period < Duration{}) {
      throw DeclarationError("the timer '" + timer.name + "' has a negative offset or period");
    }
    return add(owner.declared_, owner.declared_.timers, "timers", std::move(timer));
  }

 private:
  template <class Item>
  static std::uint16_t add(const abi::TypeInfo& type, std::vector<Item>& list, const char* plural,
                           Item item) {
    const std::string& name = item.name;
    constexpr std::string_view letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_0123456789";
    if (name.empty() || name.find_first_not_of(letters) != std::string::npos) {
      throw DeclarationError("'" + name + "' is not a name: use letters, digits and underscores");
    }
    const auto has_name = [&](const auto& items) {
      return std::any_of(items.begin(), items.end(), [&](const auto& other) { return other.name == name; });
    };
    if (has_name(type.inputs) || has_name(type.outputs) || has_name(type.actions) || has_name(type.timers)) {
      throw DeclarationError("the name '" + name + "' is used twice");
    }
    if (list.size() == std::numeric_limits<abi::Mask>::digits) {
      throw DeclarationError("'" + name + "' is one too many: a type has at most 64 " + plural);
    }
    list.push_back(std::move(item));
    return static_cast<std::uint16_t>(list.size() - 1);
  }
};

struct Member {
  const Owner* owner = nullptr;
  std::uint16_t position = 0;  // Among the owner's inputs, outputs, actions or timers.
};

template <class T, Role PortRole, bool Wide>
struct Port : Member {
  using Value = T;
  static constexpr Role role = PortRole;
  static constexpr bool wide = Wide;

  Port(Owner* parent, std::string name)
      : Member{parent, Registry::add<T>(*parent, role,
                                        {std::move(name), schema_of<T>(), wide, role == Role::reply})} {}
};

}  // namespace detail

/// Takes one connection.
template <class T>
using Input = detail::Port<T, detail::Role::input, false>;

/// Takes any number of connections. Each has a slot, in source order.
template <class T>
using WideInput = detail::Port<T, detail::Role::input, true>;

/// Closes a zero-delay loop: it is read in the second phase of a tag, after the requests have gone out.
template <class T>
using ReplyInput = detail::Port<T, detail::Role::reply, false>;

template <class T>
using WideReplyInput = detail::Port<T, detail::Role::reply, true>;

/// Sends one value to all its receivers.
template <class T>
using Output = detail::Port<T, detail::Role::output, false>;

/// Has a slot for each receiver.
template <class T>
using WideOutput = detail::Port<T, detail::Role::output, true>;

/// A message from a federate to its later self.
template <class T = Nothing>
using Action = detail::Port<T, detail::Role::action, false>;

/// The federation file may override the schedule.
struct Timer : detail::Member {
  using Value = Nothing;
  static constexpr detail::Role role = detail::Role::timer;

  struct Schedule {
    Duration offset{};
    Duration period{};  // Zero: it ticks once.
  };

  Timer(detail::Owner* parent, std::string name, Schedule schedule)
      : Member{parent, detail::Registry::add(*parent, {std::move(name), schedule.offset, schedule.period})} {}
};

/// What a federate or sink is told about itself when it is made. It lasts until that call returns.
struct Self {
  explicit Self(const abi::Identity& identity)
      : name(identity.name), index(identity.index), identity_(identity) {}

  /// The connections on an input, or the slots on an output.
  template <class T, detail::Role PortRole, bool Wide>
  requires(PortRole != detail::Role::action) [[nodiscard]] std::uint32_t
      width(const detail::Port<T, PortRole, Wide>& port) const {
    return (PortRole == detail::Role::output ? identity_.output_widths
                                             : identity_.input_widths)[port.position];
  }

  std::string_view name;  // Such as "guard[7]".
  std::uint32_t index;    // In its bank.

 private:
  const abi::Identity& identity_;
};

}  // namespace tw
