#pragma once

#include <functional>

#include "client/survey.hpp"

namespace tw::operate {

/// As `tagwarden status` prints it. Each list is cut to its worst `most` lines.
std::string status_text(const client::Survey& survey, std::size_t most,
                        const std::function<std::string(ShardId, std::uint32_t)>& federate_name);

}  // namespace tw::operate
