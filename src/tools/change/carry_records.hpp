#pragma once

// The timeout and tardy records that a change carries into the new shards' incident logs.

#include "folder/data_folder.hpp"
#include "history/carried_piece.hpp"

namespace tw::change {

/// What one copy has of them.
struct SavedRecords {
  ShardId shard = 0;
  Term term = 0;  // Of its log's last entry.
  Index last = 0;
  std::vector<history::Excerpt> kept;  // From its incident log, so committed. With any carried pieces.
  std::vector<history::Excerpt> tail;  // Later ones from its log. Only the latest copy's count.
  bool is_partial = false;             // It never had some, cannot read them, or has too many to pass on.
};

/// Damage costs only what it hides. `complain` hears of that, and of records that are too many to carry.
std::vector<SavedRecords> read_records(const folder::FolderView& folder,
                                       const std::function<void(const std::string&)>& complain);

/// What one folder has of an earlier generation.
struct EarlierRecords {
  folder::Identity identity;
  Bytes plan;  // Its file.
  std::vector<SavedRecords> copies;
};

/// From the folders `generation-N` that a node's folder keeps, those that its `present` records do not show
/// to have been carried on. `complain` hears of any that cannot be read.
std::vector<EarlierRecords> read_left_behind(const folder::FolderView& folder,
                                             const std::vector<SavedRecords>& present,
                                             const std::function<void(const std::string&)>& complain);

/// Numbered from 1, and oldest first.
using WrappedPieces = std::vector<history::Excerpt>;

struct GenerationRecords {
  folder::Identity identity;
  Bytes plan;  // Its file.
  std::vector<SavedRecords> copies;
  bool has_all_copies = true;                  // An export of format 1 or 2 has no records.
  std::vector<std::uint64_t> incident_quotas;  // Of each shard.
};

/// One for each shard of `after`, and none is empty. The `generations` are in order, and the last is ending.
std::vector<WrappedPieces> carry_records(std::vector<GenerationRecords> generations, const Plan& after);

/// Fills an empty incident log.
void plant(storage::Log& pages, WrappedPieces pieces);

}  // namespace tw::change
