#pragma once

// A batch becomes one log entry, of 256 MiB at most. So whatever adds much to it first looks at its size, and
// adds little more than a step can.

#include <cstddef>

namespace tw::history {

/// Of the messages that one step writes, or gives to a sink.
inline constexpr std::size_t most_step_mib = 128;
/// No step or snapshot goes into a batch of this size.
inline constexpr std::size_t batch_bytes_for_work = std::size_t{16} << 20U;
/// Nor a parcel into one of this size. It has the messages of one entry at most, or of several small ones.
/// Payloads that the entry shared add no more than the bytes for work.
inline constexpr std::size_t batch_bytes_for_parcels = std::size_t{64} << 20U;
/// Of one federate. No step goes into a batch that has yet to get this much in all.
inline constexpr std::size_t most_state_bytes = std::size_t{64} << 20U;
/// No state takes a batch beyond this size.
inline constexpr std::size_t batch_bytes_with_states = std::size_t{240} << 20U;

/// Some of a federate's scheduled actions.
struct ActionLoad {
  std::size_t count = 0;
  std::size_t bytes = 0;

  [[nodiscard]] bool is_under(ActionLoad limit) const { return count < limit.count && bytes < limit.bytes; }
};

/// For those that a federate's reactions have scheduled, and again for those of its tardy handlers.
inline constexpr ActionLoad most_actions{250'000, std::size_t{32} << 20U};

}  // namespace tw::history
