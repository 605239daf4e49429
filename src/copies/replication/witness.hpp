#pragma once

// Terms and indices rank logs only within one history, and a backup that has run elsewhere has another. So a
// log counts only if another disk witnessed its writer. A process has its random start number stored by its
// peers, then names itself in its ballot's `wrote_as`, and only then writes its log. No real disk knows a
// start that was made elsewhere. tests/spin/witness.pml is the model.

#include <functional>
#include <optional>

#include "replication/consensus.hpp"
#include "replication/position.hpp"

namespace tw::replication {

/// The high half of a start number counts starts.
inline std::uint64_t count_of(storage::StartNumber start) { return start >> 32U; }

/// Names an entry in any history.
struct EntryStamp {
  Position position;
  std::uint64_t sealed = 0;
  friend bool operator==(const EntryStamp&, const EntryStamp&) = default;
};

/// A payload begins with the time at which its leader sealed it, and thinning keeps that.
EntryStamp stamp_of(const storage::Entry& entry);

/// What one copy's disk shows of its history.
struct Evidence {
  Position end;
  storage::StartNumber wrote_as = 0;
  storage::Starts starts{};
  /// Of some entries, where the logs end. They show whether another log has all of this one, and stand in for
  /// `wrote_as` where that is zero: in a log that an earlier release wrote, or that a change made.
  std::vector<EntryStamp> stamps{};
  bool is_accepted = false;  // Its process has found that it counts, or an operator has vouched for it.
  Places places{};
  storage::Endings endings{};
};

/// By copy. Nothing for one whose disk is not at hand.
using Disks = std::array<std::optional<Evidence>, max_copies>;

enum class LogVerdict : std::uint8_t {
  counts,
  set_aside,  // It is unwitnessed, but a log that counts has all that it could add.
  refused,    // It is unwitnessed, and may have entries of its own. Either it or its witnesses are unsound.
};

/// For a copy whose disk is at hand.
LogVerdict judge_log(const Disks& disks, CopyId copy);

/// Nothing unless a log is refused. Then what is wrong and the way out, for a person to read.
std::optional<std::string> find_refusal(const Disks& disks,
                                        const std::function<std::string(CopyId)>& name_of);

}  // namespace tw::replication
