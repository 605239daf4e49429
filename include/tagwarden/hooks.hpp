#pragma once

// The members that a type may leave out. One that it has is called, or does not compile.

#include <type_traits>

#include "tagwarden/reactions.hpp"

namespace tw::detail {

struct HookNames {
  int open, initial, migrate, fail_safe;
};

struct Underivable {};

/// A hook's name is ambiguous here if T has it too, even if it is overloaded, a template or private.
template <class T>
struct WithHookNames : std::conditional_t<std::is_final_v<T>, Underivable, T>, HookNames {};

inline constexpr auto open_hook = [](auto& object, const auto&... given) -> decltype(object.open(given...)) {
  return object.open(given...);
};

inline constexpr auto initial_hook = [](const auto& type,
                                        const auto&... given) -> decltype(type.initial(given...)) {
  return type.initial(given...);
};

template <class Hook, class T, class Params>
concept TakesHook = std::is_invocable_v<Hook, T&, const Params&, const Self&> ||
    std::is_invocable_v<Hook, T&, const Params&> || std::is_invocable_v<Hook, T&, const Self&> ||
    std::is_invocable_v<Hook, T&>;

// clang-format off
template <class T, class Params>
constexpr bool has_open = !requires { &WithHookNames<T>::open; } || requires { &T::open; } ||
                          TakesHook<decltype(open_hook), T, Params>;

template <class T, class Params>
constexpr bool has_initial = !requires { &WithHookNames<T>::initial; } || requires { &T::initial; } ||
                             TakesHook<decltype(initial_hook), T, Params>;

template <class T>
constexpr bool has_migrate = !requires { &WithHookNames<T>::migrate; } || requires { &T::migrate; } ||
                             requires(std::uint32_t version, ByteView saved) { T::migrate(version, saved); };

template <class T>
constexpr bool has_fail_safe = !requires { &WithHookNames<T>::fail_safe; } || requires { &T::fail_safe; } ||
                               requires(T& sink) { sink.fail_safe(); };
// clang-format on

/// Calls `hook` with whichever of the Params and Self it takes.
template <class Hook, class T, class Params>
auto call_hook(Hook hook, T& object, const Params& params, const Self& self) {
  static_assert(TakesHook<Hook, T, Params>,
                "a member named open or initial is a hook: it is public, and takes (const Params&, const "
                "tw::Self&) or fewer. Rename one that is something else");
  if constexpr (std::is_invocable_v<Hook, T&, const Params&, const Self&>) {
    return hook(object, params, self);
  } else if constexpr (std::is_invocable_v<Hook, T&, const Params&>) {
    return hook(object, params);
  } else if constexpr (std::is_invocable_v<Hook, T&, const Self&>) {
    return hook(object, self);
  } else {
    return hook(object);
  }
}

}  // namespace tw::detail
