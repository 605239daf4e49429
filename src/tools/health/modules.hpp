#pragma once

// Which code a federation runs, as its nodes tell it.

#include "health/verdict.hpp"

namespace tw::health {

struct ModuleUse {
  std::uint32_t federates = 0;  // That have it now. One with none is still named by some schedule.
  std::set<NodeId> lacking_on;
};

/// A node whose drivers or devices of one type run other code than the latest confirmed.
struct DeviceBehind {
  NodeId node = 0;
  std::string type;
  CodeId runs = unknown_code;
  CodeId confirmed = unknown_code;
  friend auto operator<=>(const DeviceBehind&, const DeviceBehind&) = default;
};

std::map<CodeId, ModuleUse> modules_in_use(const client::Survey& survey);
std::vector<std::string> mended_federates(const client::Survey& survey, const FederateName& federate_name);
/// As the leader with the latest settings has them. A type that is not here has its first module.
std::vector<TypeCode> confirmed_modules(const client::Survey& survey);
std::set<DeviceBehind> devices_behind(const client::Survey& survey, const std::vector<TypeCode>& confirmed);

}  // namespace tw::health
