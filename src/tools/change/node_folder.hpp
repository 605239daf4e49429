#pragma once

// What a change does to one node's folder. Each step may be cut short at any point, and is then repeated.
// All throw Error.

#include "change/files.hpp"
#include "replication/boot_mark.hpp"

namespace tw::change {

/// What another user wrote, even root, the node could not read.
void require_owner(const std::filesystem::path& folder);
/// Before a freeze. From then on, an archive of its generation means that `install` has begun.
void require_room_for_archive(const folder::FolderView& folder);
/// Keeps the node from starting, until the change is installed or called off.
Frozen freeze(const folder::DataFolder& folder);
/// Returns whether it was frozen.
bool thaw(const std::filesystem::path& folder);

/// Changes nothing, and leaves `folder.token` at zero.
Export read_folder(const folder::FolderView& folder, const OldCode& code, CodeStore* kept = nullptr,
                   bool running = false);

using BootMarks = std::map<ShardId, replication::BootMark>;

enum class Installed : std::uint8_t { now, already, retired };

/// Gives the node its new shards. What it had moves to the folder `generation-N` inside. With `marks`, which
/// are for a folder that will run where it is, its copies are founded, and it gets a mark for each that this
/// call has made.
Installed install(const std::filesystem::path& pack, const std::filesystem::path& folder,
                  const std::string& node, BootMarks* marks = nullptr);

}  // namespace tw::change
