#pragma once

// `tagwarden restore`. Calls throw Error.

#include "backup/file.hpp"
#include "change/change.hpp"

namespace tw::backup {

/// Replays each shard of the file up to its cut. `code` and `kept` are as for change::read_shard.
std::vector<change::SavedShard> read_shards(Reader& file, const Plan& plan, const change::OldCode& code,
                                            CodeStore* kept, const change::Progress& progress);

/// Checks the whole file, and puts each of its modules in `directory`/code, in a folder with the code's name.
std::vector<CodeId> unpack_code(Reader& file, const std::filesystem::path& directory,
                                const change::Progress& progress);

struct Restored {
  Head head;
  change::Combined made;
};

/// Checks the whole file first. The rest is as for change::restore.
Restored restore(const std::filesystem::path& file, const std::filesystem::path& data,
                 const std::filesystem::path& pack, const change::Options& options);

}  // namespace tw::backup
