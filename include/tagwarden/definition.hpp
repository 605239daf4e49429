#pragma once

// What federate types and sinks have in common: a name and Params.

#include <string>

#include "tagwarden/hooks.hpp"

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

template <class T>
using OwnParams = typename T::Params;

/// The Params of a sink or a driver.
template <class T>
using ParamsOrNone = mp::mp_eval_or<NoParams, OwnParams, T>;

/// Calls the `open` of a sink or a driver, if it has one.
template <class T>
void call_open(T& object, const abi::Identity& identity) {
  if constexpr (has_open<T>)
    call_hook(open_hook, object, from_bytes<ParamsOrNone<T>>(identity.params), Self{identity});
}

}  // namespace tw::detail
