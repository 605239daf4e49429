#pragma once

// `tagwarden backup`. It may die at any moment: the shards log nothing for it, and soon forget it.

#include "apply/leaders.hpp"
#include "backup/file.hpp"
#include "change/files.hpp"

namespace tw::backup {

struct TakeOptions {
  std::span<const ShardSpec> shards;
  Duration patience{};  // How long it goes on trying while it gets nowhere.
  std::uint64_t bytes_per_second = 0;
  /// Gives numbers that no other backup has.
  std::function<std::uint64_t()> draw;
  /// Gives a module's files, or none if no node keeps it.
  std::function<std::vector<folder::CodeBundle::File>(CodeId)> fetch_code;
  change::Progress progress = [](const std::string&) {};
  /// Whether `leaders` are those from before a change, so that no further try can help.
  std::function<bool()> is_outdated = [] { return false; };
};

/// Cuts the federation, fills in `head.cuts`, and writes all but the file's end. Returns why it gave up, if
/// it did.
std::optional<std::string> take(apply::Leaders& leaders, Head& head, Writer& file,
                                const TakeOptions& options);

}  // namespace tw::backup
