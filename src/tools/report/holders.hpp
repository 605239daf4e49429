#pragma once

// Which vehicles an incident was about.

#include "report/incidents.hpp"

namespace tw::report {

/// The holders whose seats were late, in order of name.
std::vector<std::string> holders_in(const Lateness& lateness, const std::vector<Tally>& tallies);

/// Each forced sign-off, the earliest first.
nlohmann::ordered_json list_forced_off(const Plan& plan, const std::vector<Tally>& tallies);
/// One line, from an element of that list.
std::string describe_forced_off(const nlohmann::ordered_json& forced);

}  // namespace tw::report
