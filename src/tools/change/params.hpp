#pragma once

#include <nlohmann/json.hpp>

#include "base/json.hpp"
#include "module/json.hpp"

namespace tw::change {

struct ParamDifference {
  std::string setting;  // "params.margin_mm"
  std::string before;
  std::string after;
};

/// There is at least one.
inline std::vector<ParamDifference> params_differences(const Schema& schema, const Bytes& before,
                                                       const Bytes& after) {
  const nlohmann::json old = module::to_json(schema, before);
  const nlohmann::json now = module::to_json(schema, after);
  std::vector<ParamDifference> found;
  for (const auto& [field, value] : now.items()) {
    if (json_line(old.at(field)) != json_line(value))
      found.push_back({"params." + field, json_line(old.at(field)), json_line(value)});
  }
  if (found.empty()) found.push_back({"params", json_line(old), json_line(now)});
  return found;
}

}  // namespace tw::change
