#pragma once

// Schemas from C++ types. C++20 has no reflection, but the compiler spells out template arguments in
// __PRETTY_FUNCTION__, and the address of a field can be one.

#include <string>
#include <string_view>

#include "tagwarden/any_json.hpp"
#include "tagwarden/codec.hpp"
#include "tagwarden/schema.hpp"
#include "tagwarden/time.hpp"

namespace tw {
namespace detail {

template <class T>
const char* spell_type() {
  return __PRETTY_FUNCTION__;
}

template <class T>
std::string_view qualified_name() {
  std::string_view name = spell_type<T>();
  name.remove_prefix(name.find("T = ") + 4);
  name.remove_suffix(1);
  return name;
}

/// The name of `T`, without the namespaces or classes around it.
template <class T>
std::string type_name() {
  if constexpr (std::is_same_v<T, Duration>) return "Duration";
  if constexpr (std::is_same_v<T, std::string>) return "string";
  const std::string_view name = qualified_name<T>();
  const std::size_t scope = name.rfind("::", name.find('<'));
  return std::string{scope == std::string_view::npos ? name : name.substr(scope + 2)};
}

/// Only its fields' addresses are used. It is never built, since a State may be huge or have effects.
template <class T>
union Unbuilt {
  constexpr Unbuilt() : nothing{} {}
  constexpr ~Unbuilt() {}  // NOLINT(modernize-use-equals-default): that would be deleted.
  char nothing;
  T value;
};

template <class T>
inline constinit Unbuilt<T> specimen;

/// Clang accepts a field's address as a template argument only inside a class.
template <class Field>
struct Address {
  const Field* of;
};

template <auto FieldAddress>
const char* spell_address() {
  return __PRETTY_FUNCTION__;
}

template <class T, std::size_t Position>
std::string field_name() {
  using Field = FieldType<Position, T>;
  std::string_view name = spell_address<Address<Field>{&field_at<Position>(specimen<T>.value)}>();
  name = name.substr(0, name.find_last_not_of(")}]") + 1);
  return std::string{name.substr(name.find_last_of(".:") + 1)};
}

/// The last two are signed on x86 and unsigned on ARM, and both must arrive at one schema.
template <class T>
inline constexpr bool is_signed_everywhere =
    std::is_signed_v<T> || std::is_same_v<T, char> || std::is_same_v<T, wchar_t>;

template <class T>
constexpr Schema::Kind number_kind() {
  using enum Schema::Kind;
  static_assert(sizeof(T) <= 8, "numbers in a message are at most 64 bits wide");
  if constexpr (std::is_floating_point_v<T>) {
    return sizeof(T) == 4 ? f32 : f64;
  } else {
    constexpr std::array kinds{u8, u16, u32, u64, i8, i16, i32, i64};
    return kinds[std::countr_zero(sizeof(T)) + (is_signed_everywhere<T> ? 4 : 0)];
  }
}

template <class T>
void describe(std::vector<Schema::Node>& nodes, const std::string& field) {
  using Kind = Schema::Kind;
  static_assert(!is_a<T, std::variant>,
                "a variant can be part of a State, but not of a message or of Params");
  if constexpr (std::is_same_v<T, bool>) {
    nodes.push_back({Kind::boolean, 0, field});
  } else if constexpr (std::is_same_v<T, Duration>) {
    nodes.push_back({Kind::duration, 0, field});
  } else if constexpr (std::is_same_v<T, std::string>) {
    nodes.push_back({Kind::string, 0, field});
  } else if constexpr (std::is_same_v<T, AnyJson>) {
    nodes.push_back({Kind::string, 1, field});
  } else if constexpr (is_a<T, std::chrono::duration>) {
    describe<typename T::rep>(nodes, field);
  } else if constexpr (std::is_enum_v<T>) {
    describe<std::underlying_type_t<T>>(nodes, field);
  } else if constexpr (std::is_arithmetic_v<T>) {
    nodes.push_back({number_kind<T>(), 0, field});
  } else if constexpr (is_array<T>) {
    nodes.push_back({Kind::array, std::tuple_size_v<T>, field});
    describe<typename T::value_type>(nodes, {});
  } else if constexpr (is_a<T, std::vector> || is_a<T, std::optional>) {
    nodes.push_back({is_a<T, std::vector> ? Kind::list : Kind::optional, 0, field});
    describe<typename T::value_type>(nodes, {});
  } else {
    static_assert(std::is_aggregate_v<T>, "Tagwarden encodes plain aggregates: no constructors or pointers");
    nodes.push_back({Kind::record, field_count<T>, field});
    [&]<std::size_t... Position>(std::index_sequence<Position...>) {
      (describe<FieldType<Position, T>>(nodes, field_name<T, Position>()), ...);
    }
    (std::make_index_sequence<field_count<T>>{});
  }
}

/// What a schema leaves out, and two types of one shape can differ in: the whole names of the structs and
/// enums in `T`, and the units of its durations.
template <class T>
void add_meanings(std::vector<std::string>& meanings) {
  if constexpr (is_a<T, std::chrono::duration>) {
    meanings.push_back(std::to_string(T::period::num) + "/" + std::to_string(T::period::den) + " s");
  } else if constexpr (is_array<T> || is_a<T, std::vector> || is_a<T, std::optional>) {
    add_meanings<typename T::value_type>(meanings);
  } else if constexpr (std::is_enum_v<T>) {
    meanings.emplace_back(qualified_name<T>());
  } else if constexpr (std::is_aggregate_v<T>) {
    meanings.emplace_back(qualified_name<T>());
    [&]<std::size_t... Position>(std::index_sequence<Position...>) {
      (add_meanings<FieldType<Position, T>>(meanings), ...);
    }
    (std::make_index_sequence<field_count<T>>{});
  }
}

}  // namespace detail

template <class T>
Schema schema_of() {
  Schema schema{.name = detail::type_name<T>()};
  detail::describe<T>(schema.nodes, {});
  return schema;
}

}  // namespace tw
