#pragma once

// What a federate's code was doing when it failed. The reason for its quarantine says so, since that decides
// which code a release runs.

#include <map>
#include <string>

#include "model/federation.hpp"

namespace tw::order {

enum class Occasion : std::uint8_t { other, start, load };

inline constexpr std::string_view start_failure = "it failed to start: ";
inline constexpr std::string_view load_failure = "it could not load its state: ";
inline constexpr std::string_view save_failure = "its state could not be saved: ";

inline std::string reason_for(Occasion occasion, const std::string& failure) {
  if (occasion == Occasion::other) return failure;
  return std::string{occasion == Occasion::start ? start_failure : load_failure} + failure;
}

/// Of the calls that were abandoned on this thread. The thread's owner takes them out.
inline thread_local std::map<FederateId, Occasion> occasions;

}  // namespace tw::order
