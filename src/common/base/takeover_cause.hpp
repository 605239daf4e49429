#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tw {

/// Why a copy came to lead. It is stored, so a new one goes last.
enum class TakeoverCause : std::uint8_t {
  unknown,        // Format 1 did not say.
  no_leader,      // It knew of none, as at a start.
  handed_over,    // The last leader asked it to.
  leader_lost,    // That one's connection broke, or it restarted or resigned.
  leader_late,    // The other two copies agreed that it was past its allowance.
  leader_silent,  // For a whole election timeout.
};

constexpr std::string_view to_text(TakeoverCause cause) {
  constexpr std::array texts{"unknown",     "no leader",   "handed over",
                             "leader lost", "leader late", "leader silent"};
  const auto place = static_cast<std::size_t>(cause);
  return texts.at(place < texts.size() ? place : 0);
}

}  // namespace tw
