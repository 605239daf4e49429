#pragma once

#include <map>
#include <span>

#include "client/survey.hpp"
#include "protocol/module_downloads.hpp"

namespace tw::operate {

/// What a look at the federation has against going on with a rolling restart.
struct Objections {
  std::vector<std::string> lasting;
  std::vector<std::string> passing;  // Waiting may cure them.
};

/// A sentence for each module on some hosts that is not in force. `hosts` has those of each node, by its
/// name.
std::vector<std::string> describe_unused_modules(
    const std::map<std::string, std::vector<protocol::HostModule>>& hosts,
    std::span<const TypeCode> in_force);

}  // namespace tw::operate
