#pragma once

// The part of a plan that `apply` changes while the federation runs. See history/settings.hpp.

#include <span>

#include "change/lineage.hpp"
#include "change/saved_shard.hpp"
#include "folder/data_folder.hpp"

namespace tw::change {

/// Gives `plan`, which is the one before, each setting of the one after that it can take while it runs.
void take_live_settings(const Lineage& lineage, Plan& plan);

/// The stored plan, as that version of the settings has it. Throws DecodeError.
Plan with_edition(Plan plan, const history::Edition& edition);

// The latest that any copy has.
history::Edition latest_edition(std::span<const SavedShard> copies);
history::Edition latest_edition(const Plan& plan, std::span<const folder::FolderView> folders);

}  // namespace tw::change
