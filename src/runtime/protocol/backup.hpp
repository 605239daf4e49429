#pragma once

// What `tagwarden backup` asks the shards' leaders. shard/serve/backup_desk.hpp says how the cut is made.

#include "history/notes.hpp"

namespace tw::protocol {

/// A leader forgets a backup that it has not heard of for this long.
inline constexpr Duration backup_lease = std::chrono::seconds{15};

/// Every shard must have answered one stage before any is asked for the next. The answer is a ShardCut.
struct CutShard {
  enum class Stage : std::uint8_t { prepare, cut, confirm };

  std::uint64_t backup = 0;  // Random, and not zero.
  Stage stage = Stage::prepare;
};

/// A backup file stores it too.
struct ShardCut {
  // As they were when it was prepared:
  Index epoch = 0;  // The leader's first entry.
  Time prepared_at{};
  Index prepared_after = 0;
  Index round = 0;
  Index first = 0;  // The first entry that the backup needs.
  std::vector<history::Receipt> receipts;
  // And when it was cut:
  Index last = 0;
  Time cut_at{};
  Tag furthest;
  std::uint64_t settings_version = 0;
};

/// The copy keeps its entries from `from` on for another lease, or no longer. The answer is an empty
/// LogPiece.
struct KeepLog {
  std::uint64_t backup = 0;
  std::optional<Index> from;
};

/// The answer is a LogPiece, which is empty while the entry is being fetched from the disk.
struct ReadLog {
  Index index = 0;
  std::uint64_t offset = 0;  // In that entry's payload.
  Index through = 0;
};

struct EntryPart {
  Term term = 0;
  bool thin = false;
  std::uint64_t left = 0;  // Of its entry's bytes, after these.
  Bytes bytes;
};

struct LogPiece {
  std::vector<EntryPart> parts;
};

}  // namespace tw::protocol
