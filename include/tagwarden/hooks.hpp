#pragma once

// The members that a type may leave out. One that it has is called, or does not compile.

#include <fcntl.h>

#include <concepts>
#include <type_traits>

#include "tagwarden/reactions.hpp"

namespace tw::detail {

// The base classes have a placeholder for each hook. A type has the hook unless the name still means that
// placeholder, so one that is private, overloaded or a template is seen too.

struct NoHook {};

struct FederateHooks {
  static constexpr NoHook initial{};
  static constexpr NoHook migrate{};
  static constexpr NoHook follow_widths{};
};

struct DriverHooks {
  /// It hides the C library's function, and so passes calls on to that.
  static int open(const char* path, int flags, mode_t mode = 0, NoHook /*mark*/ = {}) {
    return ::open(path, flags, mode);
  }
};

struct SinkHooks : DriverHooks {
  static constexpr NoHook fail_safe{};
};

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
template <class T>
constexpr bool has_open = !requires { { &T::open } -> std::same_as<decltype(&DriverHooks::open)>; };

template <class T>
constexpr bool has_initial = !requires { { &T::initial } -> std::same_as<const NoHook*>; };

template <class T>
constexpr bool has_migrate = !requires { { &T::migrate } -> std::same_as<const NoHook*>; };

template <class T>
constexpr bool has_follow_widths = !requires { { &T::follow_widths } -> std::same_as<const NoHook*>; };

template <class T>
constexpr bool has_fail_safe = !requires { { &T::fail_safe } -> std::same_as<const NoHook*>; };
// clang-format on

/// Calls `hook` with whichever of the Params and Self it takes.
template <class Hook, class T, class Params>
auto call_hook(Hook hook, T& object, const Params& params, const Self& self) {
  static_assert(TakesHook<Hook, T, Params>,
                "a member named open or initial is a hook: it is public, and takes (const Params&, const "
                "tw::Self&) or fewer. One from a second base class needs `using Base::open;` or `using "
                "Base::initial;`. Rename one that is something else");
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
