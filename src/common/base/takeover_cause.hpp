#pragma once

#include <cstdint>
#include <string_view>

namespace tw {

/// Why a copy came to lead. It is stored, so a new one goes last.
enum class TakeoverCause : std::uint8_t {
  unknown,
  no_leader,
  handed_over,
  leader_lost,
  leader_late,
  leader_silent
};

constexpr std::string_view explain(TakeoverCause cause) {
  switch (cause) {
    case TakeoverCause::no_leader:
      return "the shard had no leader";
    case TakeoverCause::handed_over:
      return "the leader handed over";
    case TakeoverCause::leader_lost:
      return "the leader's process or connection ended";
    case TakeoverCause::leader_late:
      return "the leader was late";
    case TakeoverCause::leader_silent:
      return "the leader was silent";
    case TakeoverCause::unknown:
      break;
  }
  return "no cause is on record";
}

}  // namespace tw
