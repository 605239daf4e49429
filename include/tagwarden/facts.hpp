#pragma once

// Finds the Facts of a C++ type.

#include <algorithm>
#include <utility>

#include "tagwarden/describe.hpp"
#include "tagwarden/enumerators.hpp"

namespace tw::detail {

/// What stands for the port in the facts of Params. No port can have this name.
inline constexpr const char* params_as_port = "its Params";

class FactFinder {
 public:
  FactFinder(Facts& facts, std::string port) : facts_(facts), port_(std::move(port)) {}

  template <class T>
  void visit(const std::string& path) {  // NOLINT(misc-no-recursion)
    if constexpr (std::is_same_v<T, bool> || std::is_same_v<T, std::string>) {
      add_shape(path, type_name<T>());
    } else if constexpr (is_a<T, std::chrono::duration>) {
      visit<typename T::rep>(path);
      add(path + " unit", std::to_string(T::period::num) + "/" + std::to_string(T::period::den) + " s");
    } else if constexpr (std::is_enum_v<T>) {
      visit<std::underlying_type_t<T>>(path);
      add_enumerators<T>(path);
    } else if constexpr (std::is_arithmetic_v<T>) {
      const char* const kind = std::is_floating_point_v<T> ? "f" : is_signed_everywhere<T> ? "i" : "u";
      add_shape(path, kind + std::to_string(8 * sizeof(T)));
    } else if constexpr (is_array<T>) {
      add_shape(path, "an array of " + std::to_string(std::tuple_size_v<T>));
      visit<typename T::value_type>(path + "[]");
    } else if constexpr (is_a<T, std::vector> || is_a<T, std::optional>) {
      add_shape(path, is_a<T, std::vector> ? "a list" : "an optional");
      visit<typename T::value_type>(path + "[]");
    } else if constexpr (is_a<T, std::variant>) {
      add_shape(path, "a variant");
      visit_alternatives<T>(path, std::make_index_sequence<std::variant_size_v<T>>{});
    } else if (const auto outer = std::ranges::find(enclosing_, qualified_name<T>());
               outer != enclosing_.end()) {
      add_shape(path, "the struct " + std::to_string(enclosing_.end() - outer) + " further out");
    } else {
      enclosing_.push_back(qualified_name<T>());
      visit_fields<T>(path, std::make_index_sequence<field_count<T>>{});
      enclosing_.pop_back();
    }
  }

 private:
  void add(std::string subject, std::string sense) {
    facts_.push_back({port_, std::move(subject), std::move(sense)});
  }

  /// A port's is in its schema.
  void add_shape(const std::string& path, std::string shape) {
    if (port_.empty()) add(path, std::move(shape));
  }

  template <class T, std::size_t... Position>
  void visit_fields(const std::string& path, std::index_sequence<Position...>) {  // NOLINT(misc-no-recursion)
    std::string names;
    ((names += (Position == 0 ? "" : ", ") + field_name<T, Position>()), ...);
    add_shape(path, "{" + names + "}");
    (visit<FieldType<Position, T>>(path + "." + field_name<T, Position>()), ...);
  }

  template <class Variant, std::size_t... Position>
  void visit_alternatives(const std::string& path,  // NOLINT(misc-no-recursion)
                          std::index_sequence<Position...>) {
    (visit_alternative<std::variant_alternative_t<Position, Variant>>(path + "<" + std::to_string(Position) +
                                                                      ">"),
     ...);
  }

  /// Structs with the same fields, or none, differ only by name. Compilers spell other types differently.
  template <class T>
  void visit_alternative(const std::string& path) {  // NOLINT(misc-no-recursion)
    if constexpr (std::is_aggregate_v<T> && !is_array<T>) {
      const std::string name = type_name<T>();
      add(path + " type", name.substr(0, name.find('<')));
    }
    visit<T>(path);
  }

  template <class Enum>
  void add_enumerators(const std::string& path) {
    std::string_view last;
    for (const auto& [value, name] : all_enumerators<Enum>()) {
      if (std::exchange(last, name) == name) continue;
      const std::string number = std::to_string(+value);
      add((path + " value ").append(number), std::string{name});
      add((path + " name ").append(name), number);
    }
    if (last.empty()) add(path + " enum", type_name<Enum>());
    if (!port_.empty() && port_ != params_as_port) add(path + " called", type_name<Enum>());
  }

  Facts& facts_;
  std::string port_;
  std::vector<std::string_view> enclosing_;
};

/// With no `port`, `T` is a State.
template <class T>
void add_facts(Facts& facts, const std::string& port) {
  FactFinder{facts, port}.visit<T>({});
}

}  // namespace tw::detail
