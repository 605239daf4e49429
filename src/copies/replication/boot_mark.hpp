#pragma once

// A disk cannot show that it is current, but its host's memory can. A copy that has joined notes there how
// far its disk has got, before it lets anything rest on that. The note outlives the process and not the boot,
// and is in no backup. A disk that bears it out holds all that the copy has promised, so the next process
// may go on as if the last had only paused.

#include <array>
#include <cstdint>

#include "replication/position.hpp"

namespace tw::replication {

/// It begins as zeros. One process at a time has it, and may be killed between any two stores.
struct BootMark {
  std::uint64_t is_whole = 0;
  std::uint64_t birthmark = 0;
  storage::StartNumber writer = 0;
  Position synced;
  /// Digests of the ballots that the disk may have: the last one saved, and so back to one that is durable.
  std::array<std::uint64_t, 8> ballots{};
};

/// Keeps a copy's mark.
class Marker {
 public:
  /// `mark` may be null. One that the log does not bear out is erased, since this process will promise things
  /// that the disk which it describes knows nothing of.
  Marker(BootMark* mark, const storage::Log& log);

  /// The log is that of a copy which had joined, and has lost nothing since.
  [[nodiscard]] bool holds() const { return mark_ != nullptr && mark_->is_whole != 0; }
  /// The log was found short of what the same run had synced.
  [[nodiscard]] bool found_it_short() const { return found_it_short_; }

  /// The copy has joined, and writes the log.
  void begin();
  /// The copy is to make another start, which the mark cannot speak for.
  void erase();
  /// Call before the log is given that ballot.
  void on_saving(const storage::Ballot& ballot);
  /// Call after `Log::poll`, before anything is sent or committed.
  void update();

 private:
  [[nodiscard]] Position synced() const;
  void write(const BootMark& next);

  BootMark* mark_;
  const storage::Log& log_;
  bool found_it_short_ = false;
};

}  // namespace tw::replication
