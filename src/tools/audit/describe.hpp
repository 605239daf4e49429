#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "audit/findings.hpp"
#include "base/text.hpp"

namespace tw::audit {

using tw::to_text;

/// "P2: shard 3, entry 812: the message for ...".
std::string to_text(const Violation& violation);

/// The verdict, what it covers, and the first violations, one to a line.
std::string to_text(const Findings& findings);

nlohmann::ordered_json to_json(const Findings& findings);

/// Of a shard in `Findings::with_gaps`.
std::string describe_gap(const Coverage& shard);

}  // namespace tw::audit
