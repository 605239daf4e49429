#pragma once

#include "health/verdict.hpp"

namespace tw::health {

/// As `tagwarden status` prints it. Each list is cut to its worst `most` lines.
std::string status_text(const client::Survey& survey, const Verdict& verdict,
                        const FederateName& federate_name, std::size_t most);

}  // namespace tw::health
