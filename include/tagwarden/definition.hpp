#pragma once

// What federate types and sinks have in common: a name, Params, and hooks that take what they need.

#include <string>

#include "tagwarden/reactions.hpp"

namespace tw::detail {

template <class T>
std::string name_of() {
  if constexpr (requires { T::type_name; }) {
    return std::string{T::type_name};
  } else {
    return type_name<T>();
  }
}

template <class T, class Params>
abi::TypeInfo describe_type(const Owner& prototype, abi::Kind kind) {
  abi::TypeInfo info = Registry::declared(prototype);
  info.name = name_of<T>();
  info.kind = kind;
  if constexpr (!std::is_same_v<Params, NoParams>) {
    static_assert(std::is_aggregate_v<Params> && !is_array<Params>, "Params is a plain struct");
    info.params = schema_of<Params>();
    info.default_params = to_bytes(Params{});
  }
  return info;
}

/// Calls `hook` with whichever of the Params and Self it takes.
template <class Hook, class Params>
auto call_hook(Hook hook, const Params& params, const Self& self) {
  if constexpr (std::is_invocable_v<Hook, const Params&, const Self&>) {
    return hook(params, self);
  } else if constexpr (std::is_invocable_v<Hook, const Params&>) {
    return hook(params);
  } else if constexpr (std::is_invocable_v<Hook, const Self&>) {
    return hook(self);
  } else {
    static_assert(std::is_invocable_v<Hook>, "this hook takes (const Params&, const tw::Self&), or fewer");
    return hook();
  }
}

}  // namespace tw::detail
