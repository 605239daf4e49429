#pragma once

// All that a module needs: federates, sinks, drivers, and the macro that exports them.

#include "tagwarden/driver.hpp"
#include "tagwarden/federate.hpp"
#include "tagwarden/sink.hpp"

namespace tw {
namespace detail {

template <class T>
void add_type(abi::Catalog& catalog) {
  static_assert(std::is_base_of_v<Federate, T> || std::is_base_of_v<Sink, T> || IsDriver<T>,
                "a module's types derive from tw::Federate, tw::Sink or tw::Driver");
  using Type = std::conditional_t<std::is_base_of_v<Sink, T>, SinkType<T>,
                                  std::conditional_t<IsDriver<T>, DriverType<T>, FederateType<T>>>;
  const std::string name = name_of<T>();
  if (catalog.find(name) != nullptr) throw DeclarationError("two types are named " + name);
  try {
    catalog.types.push_back(std::make_shared<Type>());
  } catch (const DeclarationError& error) {
    throw DeclarationError("in the type " + name + ", " + error.what());
  }
}

template <class T>
void find_meanings(const std::string& type, PortMeanings& meanings) {
  if (type != name_of<T>()) return;
  if constexpr (IsDriver<T>) {
    add_meanings<typename T::Value>(meanings["out"]);
  } else {
    const T prototype{};
    meanings = Registry::meanings(prototype);
  }
}

template <class... Types>
PortMeanings meanings_of(const std::string& type) {
  PortMeanings meanings;
  (find_meanings<Types>(type, meanings), ...);
  return meanings;
}

template <class T>
void find_facts(const std::string& type, Facts& facts) {
  if (type != name_of<T>()) return;
  if constexpr (IsDriver<T>) {
    add_facts<typename T::Value>(facts, "out");
  } else {
    const T prototype{};
    Registry::add_port_facts(prototype, facts);
  }
  if constexpr (std::is_base_of_v<Federate, T>) {
    add_facts<typename FederateType<T>::State>(facts, {});
    add_facts<typename FederateType<T>::Params>(facts, params_as_port);
  } else {
    add_facts<ParamsOrNone<T>>(facts, params_as_port);
  }
}

template <class... Types>
Facts facts_of(const std::string& type) {
  Facts facts;
  (find_facts<Types>(type, facts), ...);
  return facts;
}

}  // namespace detail

/// The given types, each under its class name or its `static constexpr auto type_name`.
/// Throws DeclarationError.
template <class... Types>
abi::Catalog catalog_of() {
  abi::Catalog catalog;
  (detail::add_type<Types>(catalog), ...);
  return catalog;
}

}  // namespace tw

/// In a program that loads modules. It makes the module's pages independent of its file.
extern "C" [[gnu::weak, gnu::visibility("default")]] void tagwarden_module_mapped(
    const void* address_in_module);

/// Exports the listed types. Write it once in a module, outside any namespace.
#define TAGWARDEN_MODULE(...)                                                                     \
  [[gnu::constructor(101)]] static void tagwarden_before_constructors() {                         \
    if (tagwarden_module_mapped != nullptr)                                                       \
      tagwarden_module_mapped(reinterpret_cast<const void*>(&tagwarden_before_constructors));     \
  }                                                                                               \
  extern "C" [[gnu::visibility("default")]] std::uint32_t tagwarden_abi_version() {               \
    return tw::abi::version;                                                                      \
  }                                                                                               \
  extern "C" [[gnu::visibility("default")]] void tagwarden_reads_every_version() {}               \
  extern "C" [[gnu::visibility("default")]] void tagwarden_meanings(const std::string& type,      \
                                                                    tw::PortMeanings& meanings) { \
    meanings = tw::detail::meanings_of<__VA_ARGS__>(type);                                        \
  }                                                                                               \
  extern "C" [[gnu::visibility("default")]] void tagwarden_facts(const std::string& type,         \
                                                                 tw::Facts& facts) {              \
    facts = tw::detail::facts_of<__VA_ARGS__>(type);                                              \
  }                                                                                               \
  extern "C" [[gnu::visibility("default")]] void tagwarden_catalog(tw::abi::Catalog& catalog) {   \
    catalog = tw::catalog_of<__VA_ARGS__>();                                                      \
  }
