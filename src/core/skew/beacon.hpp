#pragma once

#include <optional>

#include "history/clocks.hpp"
#include "tagwarden/bytes.hpp"
#include "tagwarden/time.hpp"

namespace tw::skew {

/// The cluster time as one worker knows it.
struct Timeline {
  WorkerAddress keeper;
  Duration base{};  // The cluster time is this worker's steady clock plus this.
  Duration bound{};
  Duration age{};  // Since the keeper said so.
};

/// What a worker tells a peer about its clocks. It rides now and then on a frame that is going there anyway.
struct Beacon {
  Duration steady{};   // The sender's monotonic clock.
  Duration setting{};  // Its time is that plus this.
  /// By the frames that the sender has had, the receiver's steady clock leads its own by at least this.
  std::optional<Duration> least_lead;
  Timeline timeline;
  Duration correction{};  // Its time less its wall clock.
  history::BootId boot = 0;
  Duration suspended{};  // Its boot clock less its monotonic one.
};

/// To the microsecond, in about 35 bytes.
void pack(Bytes& out, const Beacon& beacon);
void pack(Bytes& out, Duration time);
/// These throw DecodeError, also for a time so large that sums of them could overflow.
Beacon unpack_beacon(ByteView& in);
Duration unpack_time(ByteView& in);

}  // namespace tw::skew
