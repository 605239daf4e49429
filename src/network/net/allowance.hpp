#pragma once

#include <algorithm>
#include <optional>

#include "net/event_loop.hpp"

namespace tw::net {

/// A share of a thread's time. It allows a millisecond at a stretch after a rest, and a quarter of that to
/// one who never rests. Work is never cut short, so the time that it overruns is owed.
class Allowance {
 public:
  /// The share is one of so many `parts`, two or more.
  explicit Allowance(int parts) : parts_(parts), most_owed_(longest_stretch * (parts - 1)) {}

  void charge(Duration from, Duration to) { repaid_at_ = std::max(repaid_at_, from) + parts_ * (to - from); }
  [[nodiscard]] bool is_spent(Duration now) const { return repaid_at_ - now > most_owed_; }
  /// When a spent one is worth resuming.
  [[nodiscard]] Duration renewed_at() const { return repaid_at_ - most_owed_ * 3 / 4; }

 private:
  static constexpr Duration longest_stretch = std::chrono::milliseconds{1};

  int parts_;
  Duration most_owed_;
  Duration repaid_at_{};
};

/// What one certificate's holder may take of a thread, over all its connections.
struct Ration {
  static Ration for_operator() { return {Allowance{2}}; }
  static Ration for_client() { return {Allowance{4}, Allowance{12}, Allowance{8}}; }

  /// A stall of the thread makes one request look long, and its sender would be put off for three times as
  /// long again. So one long request in each second counts as a short one.
  void charge_request(Duration from, Duration to) {
    constexpr Duration short_request = std::chrono::microseconds{250};
    if (to - from > short_request && to >= next_excuse_at) {
      next_excuse_at = to + std::chrono::seconds{1};
      from = to - short_request;
    }
    requests.charge(from, to);
  }

  /// Gathering what a client is sent is the shard's work and cannot be timed here, so it is charged by size.
  void charge_gathering(std::size_t bytes) {
    constexpr Duration a_byte = std::chrono::nanoseconds{2};
    if (!gathering) return;
    const Duration now = monotonic();
    gathering->charge(now, now + a_byte * static_cast<Duration::rep>(bytes));
  }
  /// Whether nothing more may be gathered for it just now.
  [[nodiscard]] bool is_throttled() const { return gathering && gathering->is_spent(monotonic()); }

  Allowance requests;
  std::optional<Allowance> writes;
  std::optional<Allowance> gathering;
  Duration next_excuse_at{};
};

}  // namespace tw::net
