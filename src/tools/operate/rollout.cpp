#include "operate/rollout.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace tw::operate {

std::vector<std::string> describe_unused_modules(
    const std::map<std::string, std::vector<protocol::HostModule>>& hosts,
    std::span<const TypeCode> in_force) {
  const auto is_in_force = [&](CodeId code) {
    return std::ranges::count(in_force, code, &TypeCode::code) > 0;
  };
  std::map<std::string, std::vector<std::string>> nodes_by_path;
  for (const auto& [node, modules] : hosts) {
    for (const protocol::HostModule& module : modules) {
      if (std::ranges::none_of(module.stored_as, is_in_force)) nodes_by_path[module.path].push_back(node);
    }
  }
  std::vector<std::string> lines;
  lines.reserve(nodes_by_path.size());
  for (const auto& [path, nodes] : nodes_by_path) {
    lines.push_back(
        fmt::format("{} on {} differs from the code in force, and a start brings no code. To run it, use "
                    "`tagwarden apply`",
                    path, fmt::join(nodes, ", ")));
  }
  return lines;
}

}  // namespace tw::operate
