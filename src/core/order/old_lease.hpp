#pragma once

// A log of format 1 or 2 may end under a lease, which let steps leave before they were on any disk. Those
// steps must come out the same again, so no input is timed out before the lease's end: the bound. Nothing
// takes a lease now, so only a leader of such a log has an OldLease.

#include <vector>

#include "order/state.hpp"

namespace tw::order {

class OldLease {
 public:
  OldLease(const State& state, const history::Lease& lease);

  /// A timeout closes every tag that is still open, however much later its own event is.
  [[nodiscard]] bool binds(std::uint32_t federate, const Input& input) const {
    return input.known.time < bounds_[federate];
  }
  /// No tag before the bound is left to run, or to be closed by a timeout.
  [[nodiscard]] bool is_passed() const;

  // The rest tells which overruns the bound is to blame for.
  void note_wait(std::uint32_t federate, const Input& input, Tag event);
  void note_late_step(std::uint32_t federate, Tag tag, Time now);
  /// The tag was bound, or came due while such a tag was waiting.
  [[nodiscard]] bool delayed(std::uint32_t federate, Tag tag) const;
  /// Nothing else can have held it since.
  [[nodiscard]] bool explains(std::uint32_t federate, Tag tag, Time now) const;

 private:
  [[nodiscard]] bool was_bound(std::uint32_t federate, Tag tag) const;

  const State& state_;
  std::vector<Time> bounds_;      // By federate.
  Time last_wait_ = Time::min();  // The latest event that has waited for a bound input.
  Time last_step_ = Time::min();  // When a bound tag last ran late.
};

}  // namespace tw::order
