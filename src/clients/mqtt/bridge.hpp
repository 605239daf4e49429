#pragma once

#include "mqtt/leg.hpp"
#include "tagwarden/client.hpp"

namespace tw::mqtt {

/// Carries messages both ways until `stop` is asked for, through any outage of the broker or the federation.
/// A leg that fails asks for the stop itself, and its Error is thrown once the others have ended.
void run_bridge(Client& client, const Settings& settings, Counts& counts, const std::stop_source& stop,
                const std::function<void(const std::string&)>& say);

}  // namespace tw::mqtt
