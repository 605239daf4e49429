#pragma once

#include <nlohmann/json.hpp>
#include <span>

#include "module/json.hpp"

namespace tw::module {

/// Shows the saved states of one C++ type, in the style of `to_json`. A State has no Schema, since it may
/// hold variants and itself, so this goes by its facts.
class StateJson {
 public:
  explicit StateJson(std::span<const Fact> of_state);

  /// Null if the module is too old to have facts. Throws Error or DecodeError.
  nlohmann::json operator()(ByteView saved) const;

 private:
  [[nodiscard]] std::string_view fact(const std::string& subject) const;
  nlohmann::json read(const std::string& path, std::vector<std::string> enclosing, ByteView& in) const;
  nlohmann::json read_plain(const std::string& path, ByteView& in) const;

  std::map<std::string, std::string> facts_;
};

}  // namespace tw::module
