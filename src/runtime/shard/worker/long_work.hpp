#pragma once

#include "shard/worker/presence.hpp"

namespace tw::shard {

/// Runs the work on a shard's state that cannot be cut into portions. Any copy would take as long over it, so
/// an election gains nothing. If it is expected to be long, signs of life go out meanwhile. They end with the
/// allowance, and so a thread that hangs is still found out.
class LongWork {
 public:
  LongWork(Presence& presence, Clock& clock, Duration heartbeat)
      : presence_(presence), clock_(clock), heartbeat_(heartbeat) {}

  /// Zero unless the shard has lately had a large entry or a slow save.
  [[nodiscard]] Duration allowance() const;

  void save(const auto& work) {
    const Duration began = clock_.monotonic();
    run(allowance(), work);
    note_save(clock_.monotonic() - began);
  }
  void replay(const auto& work) { run(allowance(), work); }
  void handle_entry(std::size_t bytes, const auto& work) { run(note_entry(bytes), work); }

 private:
  void run(Duration limit, const auto& work) {
    std::optional<Presence::Excuse> excuse;
    if (limit > Duration{}) excuse.emplace(presence_, limit);
    work();
  }

  void note_save(Duration took);
  /// Returns how long an entry of that size may take, or zero if it is not large.
  Duration note_entry(std::size_t bytes);
  void allow(Duration time);

  Presence& presence_;
  Clock& clock_;
  Duration heartbeat_;
  Duration allowance_{};
  Duration allowed_at_{};
};

}  // namespace tw::shard
