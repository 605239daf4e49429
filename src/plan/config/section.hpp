#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "config/problems.hpp"
#include "config/value.hpp"

namespace tw::config {

/// Parses the first of the problems' files. A syntax error is listed.
std::optional<toml::table> parse_toml(std::string_view text, Problems& problems);

/// A TOML table. A reader lists whatever is wrong, under the key's line and path, and returns nothing.
class Section {
 public:
  Section(const toml::table& table, Problems& problems) : Section(table, problems, "", "") {}

  /// Its own key: "lidar" for [federate.lidar].
  [[nodiscard]] const std::string& name() const { return name_; }
  /// What messages call it or one of its keys: "federate.lidar.count".
  [[nodiscard]] std::string path(std::string_view key = {}) const;
  [[nodiscard]] Location location(std::string_view key = {}) const;
  /// Orders sections as the file does.
  [[nodiscard]] toml::source_position position() const { return table_->source().begin; }
  [[nodiscard]] bool has(std::string_view key) const { return table_->contains(key); }
  [[nodiscard]] const toml::node& node(std::string_view key) const { return table_->at(key); }

  /// Lists each key that is not `known`, as an unknown `noun`. Returns whether all were known.
  bool allow(const std::vector<std::string>& known, std::string_view noun = "key") const;

  /// An empty section if the key is absent.
  [[nodiscard]] Section child(std::string_view key) const;
  /// Each [key.NAME], in file order.
  [[nodiscard]] std::vector<Section> named(std::string_view key) const;
  /// Each [[key]].
  [[nodiscard]] std::vector<Section> listed(std::string_view key) const;

  void error(std::string_view key, std::string_view text) const;

  /// Runs `work`, and lists an Error from it under `key`, or under the section if that is empty.
  template <class Work>
  bool attempt(std::string_view key, Work&& work) const {
    return problems_->attempt(location(key), path(key), std::forward<Work>(work));
  }

  template <class Convert>
  auto get(std::string_view key, Convert convert) const {
    std::optional<decltype(convert(Value{}))> result;
    if (has(key)) attempt(key, [&] { result = convert(to_value(node(key))); });
    return result;
  }

  template <class Convert>
  auto require(std::string_view key, Convert convert) const {
    if (!has(key)) error({}, fmt::format("the key \"{}\" is missing", key));
    return get(key, convert);
  }

  /// Leaves `target` as it is if the key is absent.
  template <class Target, class Convert>
  void read(std::string_view key, Target& target, Convert convert) const {
    if (auto value = get(key, convert)) target = std::move(*value);
  }

 private:
  Section(const toml::table& table, Problems& problems, std::string path, std::string name)
      : table_(&table), problems_(&problems), path_(std::move(path)), name_(std::move(name)) {}

  const toml::table* table_;
  Problems* problems_;
  std::string path_;
  std::string name_;
};

}  // namespace tw::config
